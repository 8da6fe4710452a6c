"""Images of a server's data directory."""

from pathlib import Path

from .cluster import Server


def list_data_files(server: Server) -> set[Path]:
    return {path for path in server.data_directory.rglob("*")
            if path.is_file() and path.name != "reserve"}


def take_image(server: Server) -> dict[Path, bytes]:
    server.pause()
    image = {path: path.read_bytes() for path in list_data_files(server)}
    server.resume()
    return image


def restore_image(server: Server, image: dict[Path, bytes]) -> None:
    """Overwrites the files in place, which keeps their birth times as a block-level image does."""
    for path in list_data_files(server) - image.keys():
        path.unlink()
    for path, contents in image.items():
        path.write_bytes(contents)
