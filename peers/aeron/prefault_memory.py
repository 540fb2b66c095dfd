"""Keeps size_gib of free guest memory backed by the hypervisor for duration_s (default 150).

On some virtual machines the first access to free memory is slow (about 0.8 GiB/s), which limits page cache writes.
The process touches size_gib, then releases all but one page per MiB so that the free blocks stay under 2 MiB.
"""
import mmap
import sys
import time

size_gib = int(sys.argv[1])
region = mmap.mmap(-1, size_gib << 30, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE)
for offset in range(0, len(region), 1 << 20):
    region.madvise(mmap.MADV_DONTNEED, offset + mmap.PAGESIZE, (1 << 20) - mmap.PAGESIZE)
print("ready", flush=True)
time.sleep(int(sys.argv[2]) if len(sys.argv) > 2 else 150)
