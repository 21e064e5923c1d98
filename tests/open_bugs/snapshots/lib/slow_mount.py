"""Usage: slow_mount.py BACKING_DIRECTORY MOUNT_POINT LATENCY_FILE

Mounts a passthrough file system. While LATENCY_FILE exists, each write, flush, fsync and unlink
takes the seconds that it contains.
"""

import os
import sys
import time

import fusepy

BACKING_DIRECTORY, MOUNT_POINT, LATENCY_FILE = sys.argv[1:]
SLOW_OPERATIONS = {"write", "flush", "fsync", "unlink"}


class Passthrough(fusepy.Operations):
    def __call__(self, operation, path, *arguments):
        if operation in SLOW_OPERATIONS and os.path.exists(LATENCY_FILE):
            with open(LATENCY_FILE) as file:
                time.sleep(float(file.read()))
        return super().__call__(operation, BACKING_DIRECTORY + (path or ""), *arguments)

    chmod, mkdir, rmdir, unlink, utimens = map(
        staticmethod, (os.chmod, os.mkdir, os.rmdir, os.unlink, os.utime)
    )

    def getattr(self, path, descriptor=None):
        attributes = os.lstat(path)
        return {
            name: getattr(attributes, name)
            for name in (
                "st_atime",
                "st_ctime",
                "st_gid",
                "st_mode",
                "st_mtime",
                "st_nlink",
                "st_size",
                "st_uid",
            )
        }

    def statfs(self, path):
        statistics = os.statvfs(path)
        return {
            name: getattr(statistics, name)
            for name in ("f_bavail", "f_bfree", "f_blocks", "f_bsize", "f_frsize", "f_namemax")
        }

    def readdir(self, path, descriptor):
        return [".", "..", *os.listdir(path)]

    def create(self, path, mode):
        return os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, mode)

    def open(self, path, flags):
        return os.open(path, flags & ~os.O_DIRECT)

    def read(self, path, size, offset, descriptor):
        return os.pread(descriptor, size, offset)

    def write(self, path, contents, offset, descriptor):
        return os.pwrite(descriptor, contents, offset)

    def truncate(self, path, size, descriptor=None):
        os.truncate(path, size)

    def release(self, path, descriptor):
        os.close(descriptor)

    def rename(self, path, new_path):
        os.rename(path, BACKING_DIRECTORY + new_path)


fusepy.FUSE(Passthrough(), MOUNT_POINT, foreground=True, big_writes=True)
