"""An ext4 file system in an image file, which loses its unsynced writes on request."""

import ctypes
import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

CLONE_NEWNS = 0x20000
LOOP_DEVICE_MAJOR = 7
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
IMAGE_SIZE = "32G"  # The file is sparse.
# A long commit interval keeps unsynced metadata in memory.
MOUNT_OPTIONS = "loop,discard,noinit_itable,commit=600"
UNMOUNT_TIMEOUT_SECONDS = 60


def is_supported() -> bool:
    return os.geteuid() == 0 and os.access("/dev/loop-control", os.W_OK)


class VolatileDisk:
    """Moves the process to a private mount namespace, so that no mount can outlive it."""

    def __init__(self, mount_point: Path) -> None:
        self._mount_point = mount_point
        self._image_path = mount_point.with_suffix(".ext4")

    def __enter__(self) -> "VolatileDisk":
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        self._mount_point.mkdir(parents=True)
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_journal_init", self._image_path, IMAGE_SIZE],
                       check=True, stdout=subprocess.DEVNULL)
        self._mount_image()
        return self

    def __exit__(self, *exception: object) -> None:
        self._unmount_image()

    def cut_power(self) -> None:
        """No later write reaches the image, and neither does the page cache or the journal."""
        descriptor = os.open(self._mount_point, os.O_RDONLY | os.O_DIRECTORY)
        try:
            device = os.fstat(descriptor).st_dev
            # The request applies to the whole file system of the descriptor.
            if os.major(device) != LOOP_DEVICE_MAJOR or not self._mount_point.is_mount():
                raise RuntimeError(f"{self._image_path} is not mounted on {self._mount_point}")
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN,
                        struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def restore_power(self) -> None:
        self._unmount_image()
        self._mount_image()

    def _mount_image(self) -> None:
        subprocess.run(["mount", "-o", MOUNT_OPTIONS, self._image_path, self._mount_point],
                       check=True)

    def _unmount_image(self) -> None:
        """Waits for killed processes to close their files."""
        deadline = time.monotonic() + UNMOUNT_TIMEOUT_SECONDS
        while subprocess.run(["umount", self._mount_point], stderr=subprocess.DEVNULL,
                             check=time.monotonic() > deadline).returncode != 0:
            time.sleep(0.1)
