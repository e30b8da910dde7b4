# A navigation file that could not be read once was never tried again

**Found by** the tester `outputs`, a model.

**How it showed.** A new file arrived with a private mode. After `chmod` the daemon stayed on its old records, and used a satellite that the new file marks unhealthy.

**Cause.** The file's modification time was stored before the read, and was all that was compared.

**Fix.** The file is tried every 10 s until a read succeeds, and the same complaint is made once. Its inode, size and change time are compared too.

**Test.** `Assistant.ReadsAFileThatItCouldNotReadThoughItsTimeStaysTheSame`.

**Cost.** A broken file is parsed every 10 s, off the device's thread.
