#!/usr/bin/env python3
"""Sends one limit order to the first FIX gateway of a cluster file, and prints the replies.

It needs Python 3.11. A real firm uses a FIX engine. Like one, this program keeps its sequence
numbers, in a file beside the cluster file, so that it also prints the reports that it has missed.
"""
import argparse, datetime, json, os, pathlib, re, socket, ssl, tomllib, uuid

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
numbers_file = options.config.parent / f"firm{firm}.fix-numbers"
is_new_session = not numbers_file.exists()
next_numbers = {"sent": 1, "received": 1} if is_new_session else json.loads(numbers_file.read_text())
context = ssl.create_default_context(cafile=directory / "tls.crt")
connection = context.wrap_socket(
    socket.create_connection((gateway["host"], gateway["port"]), timeout=30),
    server_hostname=gateway["host"])


def format_now():
    return datetime.datetime.now(datetime.UTC).strftime("%Y%m%d-%H:%M:%S")


def store_number(direction, number):
    next_numbers[direction] = number
    numbers_file.write_text(json.dumps(next_numbers))


def send_message(message_type, fields, number=None):
    if number is None:
        number = next_numbers["sent"]
        store_number("sent", number + 1)
    header = {35: message_type, 49: f"FIRM{firm}", 56: "NOVARA", 34: number, 52: format_now()}
    body = "".join(f"{tag}={value}\x01" for tag, value in (header | fields).items()).encode()
    message = b"8=FIX.4.4\x019=%d\x01%b" % (len(body), body)
    connection.sendall(b"%b10=%03d\x01" % (message, sum(message) % 256))


def receive_message():
    """Prints the next message, and returns its values by tag."""
    text = ""
    while not re.search(r"\x0110=\d{3}\x01$", text):
        character = connection.recv(1).decode("latin-1")
        if not character:
            raise SystemExit("the gateway closed the connection; its log has the reason")
        text += character
    print(text.replace("\x01", "|"))
    values = {int(tag): value for tag, value in re.findall(r"(\d+)=([^\x01]*)\x01", text)}
    if int(values[34]) == next_numbers["received"]:
        store_number("received", int(values[36]) if values[35] == "4" else int(values[34]) + 1)
    return values


# NextExpectedMsgSeqNum(789) asks each side to resend what the other has missed.
logon = {98: 0, 108: 30, 554: password, 789: next_numbers["received"]}
send_message("A", (logon | {141: "Y"}) if is_new_session else logon)
reply = receive_message()
if reply[35] != "A":
    raise SystemExit(f"the Logon was refused; to start a new session, delete {numbers_file}")
if int(reply[789]) < next_numbers["sent"]:
    # An order of an earlier run that never arrived is skipped.
    send_message("4", {43: "Y", 122: format_now(), 123: "Y", 36: next_numbers["sent"]}, reply[789])

order_id = uuid.uuid4().hex[:8]
send_message("D", {11: order_id, 55: gateway.get("symbol", "NOVARA"), 40: 2, 60: format_now(),
                   54: 1 if options.side == "buy" else 2, 44: options.price, 38: options.quantity})
while (reply := receive_message()).get(11) != order_id and reply[35] != "3":
    pass
send_message("5", {})
while receive_message()[35] != "5":
    pass
