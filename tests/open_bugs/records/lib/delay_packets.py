"""Usage: delay_packets.py TUN_DEVICE DELAY_SECONDS LOSS_FRACTION. Reinjects each routed packet
after the delay."""
import collections
import fcntl
import os
import random
import select
import struct
import sys
import time

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
descriptor = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", sys.argv[1].encode(), IFF_TUN_NO_PI))
print("ready", flush=True)
delay_seconds, loss_fraction, queue = float(sys.argv[2]), float(sys.argv[3]), collections.deque()
while True:
    if select.select(
        [descriptor], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None
    )[0]:
        packet = os.read(descriptor, 65536)
        if random.random() >= loss_fraction:
            queue.append((time.monotonic() + delay_seconds, packet))
    while queue and queue[0][0] <= time.monotonic():
        os.write(descriptor, queue.popleft()[1])
