# A copy takes the stores of a silent original

An outside test of the manual's caveats (`caveats/09`) tried a copy of the main store while the original was down and out of sight. The trial took the data store over, and its cleanup deleted the original's live files in 9 of 14 tables.

**Cause.** A newcomer won a bid by six seconds of silence. A lost original and a stopped one are equally silent.

**Fix.** Only the operator can tell them apart, so a copy bids only under `tidemark restored --take-stores`, or for a store whose new address it was given. A command was chosen over an option of the node, which would stay in a service's definition. Three cases still need no step.

- It is the same store. A folder has the claim's inode, and the same path or disk. A bucket has the same name, and its claim arrived when `layout/origin` says.
- It was restored over the original: it has that address, and either that disk or a further store that is a folder.
- All the stores have moved to another endpoint under their names.

My first plan was to refuse every other address. That would have locked out a node that knows the main store by its own proxy, whenever another node's proxy is down.

**Left.** A snapshot of the main disk at the same path on another machine looks like a reboot. So does a copy at the same path in another container on the same disk. Both were refused only while the original ran, until [a later fix](a-copy-passes-for-the-original.md).

**Cost.** A restore of the main store alone takes one more command. A node of several stores on S3 makes four more requests at its start.

**Tests.** `TenancyTest.aCopyTakesNoStoreBecauseItsOwnerIsSilent` and the five after it.
