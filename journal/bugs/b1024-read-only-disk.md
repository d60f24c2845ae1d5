# B1024: a read-only disk was not read

**Found by** an independent check.

**How it showed.** A disk that was mounted read-only was `failed`, and jobs exited with 3 though it had their only pieces.

**Cause.** The probe passed over only one refusal of its write, "No space left".

**Fix.** A read-only file system and a quota pass too, and the disk is `full`. A read-only one takes no pieces, and is neither cleaned nor levelled. If its recovery finds damage that it cannot mark, the index does not move past it.
A disk whose file system refuses even to sync a part that is not indexed yet stays out, since [those bytes may not be durable](b1220-pieces-only-in-the-page-cache.md). Mounting it again, read-only or not, ends that.

**Test.** `AilingDisksTest.aReadOnlyDiskIsReadAndLeftAsItIs`.
