# A further store's key cannot be changed

An outside test of assumptions about S3 (`assumptions/09`) replaced a KMS key. A node with the new key was refused for having another layout, and one with the main address alone asked for the old key.

Layouts were compared with their options of encryption. Now they are compared without, and a node that is given new ones records them. Writers do not, since their layout may come from a server that has yet to be restarted.

It costs one read at the start of a node of several stores. The test is `TenancyTest.aFurtherStoresEncryptionCanChange`.
