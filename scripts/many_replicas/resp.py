"""A minimal RESP2 client, so that the machines need no Python package."""

import asyncio
from typing import Any

CONNECTION_ERRORS = (OSError, EOFError, TimeoutError)


class ReplyError(Exception):
    pass


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    def send_command(self, *arguments: object) -> None:
        parts = [value if isinstance(value, bytes) else str(value).encode() for value in arguments]
        strings = b"".join(b"$%d\r\n%b\r\n" % (len(part), part) for part in parts)
        self.writer.write(b"*%d\r\n%b" % (len(parts), strings))

    async def read_reply(self) -> Any:
        line = await self.reader.readuntil(b"\r\n")
        kind, body = line[:1], line[1:-2]
        if kind == b"-":
            raise ReplyError(body.decode())
        if kind == b"$":
            return None if int(body) < 0 else (await self.reader.readexactly(int(body) + 2))[:-2]
        if kind == b"*":
            return [await self.read_reply() for _ in range(int(body))]
        return body

    async def execute_command(self, *arguments: object) -> Any:
        self.send_command(*arguments)
        return await self.read_reply()

    async def fetch_info(self) -> dict[str, str]:
        lines = (await self.execute_command("INFO", "replication")).decode().splitlines()
        return dict(line.split(":", 1) for line in lines if ":" in line)


async def open_connection(address: str) -> Connection:
    host, port = address.split(":")
    return Connection(*await asyncio.open_connection(host, int(port)))


def build_search_command(vector: bytes) -> list[object]:
    query = "*=>[KNN 10 @v $q]"
    return ["FT.SEARCH", "products", query, "PARAMS", 2, "q", vector, "NOCONTENT", "DIALECT", 2]
