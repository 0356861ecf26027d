"""A file system on a drive with a write cache, whose power can be cut.

SIGKILL leaves the page cache and the drive's cache alone, and so hides a missing flush. Here ext4
runs on a loop device, over a FUSE file that keeps every write in memory until it is flushed. Run
as a program, this module serves that file.
"""

import os
import random
import stat
import subprocess
import sys
import time

PAGE = 4096
SYSTEM_PYTHON = "/usr/bin/python3"  # It has fusepy, which the audit's virtual environment lacks.


def is_possible():
    """Containers have the devices only if they are privileged."""
    try:
        for device in ("/dev/fuse", "/dev/loop-control"):
            os.close(os.open(device, os.O_RDWR))
    except OSError:
        return False
    return os.geteuid() == 0


class VolatileDisk:
    def __init__(self, scratch, folder, megabytes):
        self.folder = folder
        self.image = scratch / "image"
        self.fuse = scratch / "fuse"
        self.server = None
        self.fuse.mkdir(parents=True)
        self.image.touch()
        os.truncate(self.image, megabytes << 20)
        make = ["mkfs.ext4", "-q", "-b", str(PAGE), "-d", folder, self.image]
        subprocess.run(make, check=True)

    def switch_on(self):
        self.server = subprocess.Popen([SYSTEM_PYTHON, __file__, self.image, self.fuse])
        while not (self.fuse / "drive").exists():
            assert self.server.poll() is None
            time.sleep(0.02)
        subprocess.run(["mount", "-o", "loop", self.fuse / "drive", self.folder], check=True)

    def cut_power(self):
        """A random half of the unflushed pages stay. Later writes and flushes fail."""
        (self.fuse / "cut").stat()

    def unmount(self):
        """Lazily, because a mount namespace that another test has made may have a copy."""
        for point in (self.folder, self.fuse):
            subprocess.run(["umount", "--lazy", point], stderr=subprocess.DEVNULL, check=False)
        if self.server:
            self.server.kill()
            self.server.wait()


def serve(image, point):
    import errno

    import fusepy

    class Drive(fusepy.Operations):
        def __init__(self):
            self.image = os.open(image, os.O_RDWR)
            self.cache = {}
            self.is_off = False

        def page(self, number):
            return self.cache.get(number) or os.pread(self.image, PAGE, number * PAGE)

        def keep(self, share):
            for number, page in self.cache.items():
                if random.random() < share:
                    os.pwrite(self.image, page, number * PAGE)
            self.cache.clear()

        def need_power(self):
            if self.is_off:
                raise fusepy.FuseOSError(errno.EIO)

        def getattr(self, path, _handle=None):
            if path == "/cut":
                self.keep(0.5)
                self.is_off = True
            kind = stat.S_IFDIR if path == "/" else stat.S_IFREG
            return {"st_mode": kind | 0o700, "st_size": os.fstat(self.image).st_size}

        def read(self, _path, size, offset, _handle):
            self.need_power()
            pages = range(offset // PAGE, (offset + size + PAGE - 1) // PAGE)
            return b"".join(map(self.page, pages))[offset % PAGE :][:size]

        def write(self, _path, data, offset, _handle):
            self.need_power()
            first, end = offset // PAGE, (offset + len(data) + PAGE - 1) // PAGE
            pages = bytearray(b"".join(map(self.page, range(first, end))))
            pages[offset % PAGE : offset % PAGE + len(data)] = data
            for at in range(0, len(pages), PAGE):
                self.cache[first + at // PAGE] = bytes(pages[at : at + PAGE])
            return len(data)

        def fsync(self, _path, _only_data, _handle):
            self.need_power()
            self.keep(1)

    fusepy.FUSE(Drive(), point, foreground=True, nothreads=True, direct_io=True, big_writes=True)


if __name__ == "__main__":
    serve(*sys.argv[1:])
