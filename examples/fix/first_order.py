#!/usr/bin/env python3
"""Sends one limit order to the first FIX gateway of a cluster file, and prints the replies.

It needs Python 3.11. A real firm uses a FIX engine, and keeps its sequence numbers.
"""
import argparse, datetime, itertools, os, pathlib, re, socket, ssl, tomllib, uuid

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("side", choices=["buy", "sell"])
parser.add_argument("price")
parser.add_argument("quantity")
parser.add_argument("--firm", type=int, help="default: the gateway's first firm")
parser.add_argument("--config", type=pathlib.Path, default=os.getenv("NOVARA_CONFIG", "cluster.toml"))
options = parser.parse_args()

gateway = tomllib.loads(options.config.read_text())["gateway"][0]
directory = options.config.parent / gateway["directory"]
firm = gateway["lanes"][0] if options.firm is None else options.firm
password = (directory / f"passwords/firm{firm}.password").read_text().strip()
context = ssl.create_default_context(cafile=directory / "tls.crt")
connection = context.wrap_socket(
    socket.create_connection((gateway["host"], gateway["port"]), timeout=30),
    server_hostname=gateway["host"])
sequence_numbers = itertools.count(1)
now = datetime.datetime.now(datetime.UTC).strftime("%Y%m%d-%H:%M:%S")


def send_message(message_type, fields):
    header = {35: message_type, 49: f"FIRM{firm}", 56: "NOVARA", 34: next(sequence_numbers), 52: now}
    body = "".join(f"{tag}={value}\x01" for tag, value in (header | fields).items()).encode()
    message = b"8=FIX.4.4\x019=%d\x01%b" % (len(body), body)
    connection.sendall(b"%b10=%03d\x01" % (message, sum(message) % 256))


def print_messages_until(pattern):
    """Prints the received messages, up to the first one that matches pattern."""
    message = ""
    while character := connection.recv(1).decode("latin-1"):
        message += character.replace("\x01", "|")
        if re.search(r"\|10=\d{3}\|$", message):
            print(message)
            if re.search(pattern, message):
                return
            message = ""
    raise SystemExit("the gateway closed the connection; its log has the reason")


order_id = uuid.uuid4().hex[:8]
send_message("A", {98: 0, 108: 30, 141: "Y", 554: password})
print_messages_until(r"\|35=A\|")
send_message("D", {11: order_id, 55: gateway.get("symbol", "NOVARA"), 40: 2, 60: now,
                   54: 1 if options.side == "buy" else 2, 44: options.price, 38: options.quantity})
print_messages_until(rf"\|11={order_id}\||\|35=3\|")
send_message("5", {})
print_messages_until(r"\|35=5\|")
