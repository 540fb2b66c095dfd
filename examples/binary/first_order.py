#!/usr/bin/env python3
"""Sends one limit order with the binary protocol, and prints what becomes of it.

It needs Python 3.11, and tries the gateways of a cluster file in turn. It keeps no position, so it
starts at the present. docs/protocol/binary.md says how a real client resumes after a failure.
"""
import argparse, os, pathlib, secrets, select, socket, ssl, struct, sys, time, tomllib

HEADER = struct.Struct("<HHHH")  # blockLength, templateId, schemaId, version
SCHEMA_ID, VERSION = 3, 1
MESSAGES = {  # The templateId and the fields of each message that this program uses
    "Logon": (1, "<H256s"), "Bind": (2, "<qqqq"), "Request": (3, "<qqiiiBB"), "Heartbeat": (6, "<"),
    "Logout": (21, "<B256s"), "Unbound": (22, "<qB"), "Bound": (26, "<qi"),
    "Response": (27, "<qqB"), "Event": (28, "<qqiiiBB"), "Finality": (29, "<q"),
}
NAMES = {template_id: name for name, (template_id, _) in MESSAGES.items()}
LIMIT, BUSY, CHALLENGE, FIRST_REJECTION = 1, 0, 0, 8
RESULTS = {1: "accepted", 2: "resting", 3: "filled", 4: "pending"}
EVENTS = {1: "maker fill", 2: "taker fill", 3: "cancel", 4: "completion"}
TIMEOUT_SECONDS = 30


class Connection:
    def __init__(self, host: str, port: int, certificate_file: pathlib.Path) -> None:
        context = ssl.create_default_context(cafile=certificate_file)
        tcp_socket = socket.create_connection((host, port), timeout=TIMEOUT_SECONDS)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = context.wrap_socket(tcp_socket, server_hostname=host)

    def send_message(self, name: str, *fields: int | bytes) -> None:
        template_id, layout = MESSAGES[name]
        body = struct.pack(layout, *fields)
        self.socket.sendall(HEADER.pack(len(body), template_id, SCHEMA_ID, VERSION) + body)

    def receive_message(self) -> tuple[str, tuple]:
        """Returns the name and the fields of the next message, or "" for one that is not used."""
        length, template_id, _, _ = HEADER.unpack(self.read_bytes(HEADER.size))
        body = self.read_bytes(length)
        name = NAMES.get(template_id, "")
        fields = struct.unpack_from(MESSAGES[name][1], body) if name else ()
        if name == "Logout":
            sys.exit("logged out: " + fields[1].rstrip(b"\0").decode("latin-1"))
        return name, fields

    def read_bytes(self, count: int) -> bytes:
        data = b""
        while len(data) < count:
            while not self.socket.pending() and not select.select([self.socket], [], [], 1)[0]:
                self.send_message("Heartbeat")
            if not (part := self.socket.recv(count - len(data))):
                sys.exit("the gateway has closed the connection")
            data += part
        return data


def connect(gateways: list[dict], certificate_file: pathlib.Path) -> Connection:
    for gateway in gateways:
        try:
            return Connection(gateway["host"], gateway["binary_port"], certificate_file)
        except OSError as error:
            print(f"{gateway['host']}:{gateway['binary_port']}: {error}", file=sys.stderr)
    sys.exit("no gateway can be reached")


def bind(connection: Connection) -> None:
    client_id, challenge = secrets.randbits(63), 0
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        connection.send_message("Bind", client_id, challenge, 0, 0)
        while (message := connection.receive_message())[0] != "Unbound":
            if message[0] == "Bound":
                return
        challenge, cause = message[1]
        time.sleep(0 if cause == CHALLENGE else 0.01)
    sys.exit(f"cannot bind: the last Unbound had cause {cause}")


def send_order(connection: Connection, side: str, price: int, quantity: int) -> None:
    # A firm's ids must increase.
    request = (time.time_ns() // 1000, 0, price, quantity, 0, LIMIT, int(side == "sell"))
    connection.send_message("Request", *request)
    result_step = None
    while True:
        match connection.receive_message():
            case "Response", (_, _, code) if code == BUSY:
                time.sleep(0.01)
                connection.send_message("Request", *request)
            case "Response", (result_step, detail, code) if code < FIRST_REJECTION:
                print(f"{RESULTS[code]} at step {result_step}, traded {detail & 0xFFFFFFFF}")
            case "Response", (result_step, _, code):
                print(f"rejected with code {code} at step {result_step}")
            case "Event", (_, order_id, event_price, event_quantity, _, kind, _):
                print(f"{EVENTS[kind]} of order {order_id}: {event_quantity} at {event_price}")
            case "Finality", (step,) if result_step is not None and step >= result_step:
                print("final")
                return
            case "Unbound", (_, cause):
                sys.exit(f"unbound with cause {cause}: a bind with a resume step gets the outcome")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("side", choices=["buy", "sell"])
parser.add_argument("price", type=int)
parser.add_argument("quantity", type=int)
parser.add_argument("--firm", type=int, help="default: the first firm of a network lane")
parser.add_argument("--config", type=pathlib.Path, default=os.getenv("NOVARA_CONFIG", "cluster.toml"))
options = parser.parse_args()

tables = tomllib.loads(options.config.read_text()).get("gateway", [])
lanes = [lane for table in tables for lane in table.get("lanes", [])]
if not lanes:
    sys.exit(f"{options.config} has no gateway")
directory = options.config.parent / tables[0]["directory"]
firm = lanes[0] if options.firm is None else options.firm
session = connect(tables, directory / "tls.crt")
session.send_message("Logon", firm, (directory / f"passwords/firm{firm}.password").read_bytes().strip())
bind(session)
send_order(session, options.side, options.price, options.quantity)
