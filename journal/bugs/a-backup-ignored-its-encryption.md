# A backup ignored the encryption that it was asked for

**Found by** a tester, with `guards/09`. A backup to an address with `?sse=aws:kms` succeeded, and all its objects were plain.

**Cause.** The check of allowed places refused an endpoint, and dropped the other options.

**Fix.** It refuses them, for imports and followed folders too. Obeying would have left the objects of earlier runs plain, and a later run without the option would have written more. An export opens its address as a store does, and so obeys it.

**Test.** `ImportPolicyTest.refusesTheOptions…`.
