"""Usage: weaken_unique_symbols.py LIBRARY...

Changes the STB_GNU_UNIQUE dynamic symbols of little-endian ELF64 files to STB_WEAK, in place. The
dynamic linker shares a unique symbol within the whole process, despite RTLD_LOCAL and
RTLD_DEEPBIND, so two versions of a C++ library would use each other's static variables.
"""

import struct
import sys
from pathlib import Path

SHT_DYNSYM = 11
STB_WEAK = 2
STB_GNU_UNIQUE = 10
FILE_HEADER = struct.Struct("<40xQ10xHH")  # e_shoff, e_shentsize, e_shnum
SECTION_HEADER = struct.Struct("<4xI16xQQ16xQ")  # sh_type, sh_offset, sh_size, sh_entsize
SYMBOL_INFO_OFFSET = 4  # Of st_info, whose upper 4 bits are the binding.


def weaken_unique_symbols(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    if not contents.startswith(b"\x7fELF\x02\x01"):
        raise ValueError(f"{path} is not a little-endian ELF64 file")
    table_offset, header_size, section_count = FILE_HEADER.unpack_from(contents)
    for section_index in range(section_count):
        section_type, offset, size, symbol_size = SECTION_HEADER.unpack_from(
            contents, table_offset + section_index * header_size)
        if section_type != SHT_DYNSYM:
            continue
        for info_offset in range(offset + SYMBOL_INFO_OFFSET, offset + size, symbol_size):
            if contents[info_offset] >> 4 == STB_GNU_UNIQUE:
                contents[info_offset] = STB_WEAK << 4 | contents[info_offset] & 0xf
    path.write_bytes(contents)


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        weaken_unique_symbols(Path(argument))
