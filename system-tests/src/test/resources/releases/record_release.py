#!/usr/bin/env python3
"""Records the data directories of a release as a fixture of ReleasedDataTest.

usage: record_release.py LAUNCHER clean|crash OUTPUT.zip

LAUNCHER is bin/holdfast of release 0.4.0 or later; the history has this script as it recorded the earlier ones.
Three matchers and two gateways run the same scenario before and after a
snapshot, also with names and fields at their limits, and then commit held cancels that a Logon has overtaken,
run auctions, cancel a trade, refuse Logons, reuse ClOrdIDs that got 380=4, and answer a firm that the storage budget restricts.
"clean" stops them with SIGTERM. "crash" pauses the
matchers, sends requests that end up only in the journal of gateway 0 and the copies of gateway 1, and sends SIGKILL to
every node.

The archive holds the configuration, the data directories and, for each session, what the same release answered after
a restart on a copy of them:
  expected/SESSION.next    the broker's next MsgSeqNum
  expected/SESSION.resend  the application messages of a full resend, as they were first received
  expected/SESSION.status  the answer to a status request for each order that was ever accepted
The clean archive also has:
  backup/                  its backup of the final state, with the archive of the closed days
  expected/KIND.jsonl      its export of the trades and of the orders from that archive
"""
import contextlib
import csv
import datetime
import json
import os
import pathlib
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import uuid
import zipfile

BASE_PORT = int(os.environ.get("BASE_PORT", 6400))
SESSION_POLICIES = {
    "F001S02": {"self_trade_prevention": "cancel_resting"},
    "F001S03": {"drop_copy": "true"},
    "F001S04": {"drop_copy": "true"},
    "F001S05": {"self_trade_prevention": "cancel_incoming"},
    "F001S06": {"self_trade_prevention": "cancel_both"},
    "F002S02": {"max_orders_per_second": "5", "max_open_orders": "3", "max_order_quantity": "100"},
    "F002S03": {"drop_copy": "true"},
    "F002S04": {"drop_copy": "true"},
    "F002S05": {"cancel_on_disconnect": "true"},
    "F002S06": {"reset_at_end_of_day": "true"},
}
# These log on only once, so their reports stay undelivered and outlive every close of the day.
ABSENT_SESSIONS = ("F001S04", "F002S04")
LIMIT_SYMBOLS = ["US0378331005.XNAS.COMMON.STOCK.A"[:length] for length in (1, 8, 9, 12, 16, 17, 24, 25, 31, 32)]
RESEND_FIELDS = "43=Y|122=20200101-00:00:00"
SESSION_MESSAGE_TYPES = set("012345A")
TRANSMISSION_TAGS = {"9", "10", "43", "52", "97", "122"}


def format_time():
    return datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]


def parse_fields(text):
    return dict(field.split("=", 1) for field in text.split("|") if field)


def get_content(text):
    return {tag: value for tag, value in parse_fields(text).items() if tag not in TRANSMISSION_TAGS}


class Broker:
    def __init__(self, row):
        self.name = row["sender_comp_id"]
        self.password = row["password"]
        self.next_seq_num = 1
        self.received = []
        self.resent_cancels = {}

    def log_on(self, gateway_index=0):
        self.socket = socket.create_connection(("127.0.0.1", BASE_PORT + 100 + gateway_index), timeout=30)
        self.input = ""
        self.send_message("A", f"98=0|108=120|553={self.name}|554={self.password}")
        self.read_until("|35=A|")

    def attempt_logon(self, seq_num, fields="98=0|108=120"):
        """Sends a Logon that the venue may refuse, and ends the connection. Returns the venue's first message."""
        self.socket = socket.create_connection(("127.0.0.1", BASE_PORT + 100), timeout=30)
        self.input = ""
        self.send_message("A", f"{fields}|553={self.name}|554={self.password}", seq_num)
        response = self.read_message()
        self.socket.close()
        time.sleep(0.5)
        return response

    def log_out(self):
        self.send_message("5", "58=done")
        while self.read_message():
            pass

    def send_message(self, message_type, fields, seq_num=None):
        header = f"35={message_type}|49={self.name}|56=VENUE|34={seq_num or self.next_seq_num}|52={format_time()}|"
        self.next_seq_num += seq_num is None
        data = f"8=FIX.4.4|9={len(header + fields) + 1}|{header}{fields}|".replace("|", "\x01").encode()
        self.socket.sendall(data + b"10=%03d\x01" % (sum(data) % 256))

    def read_message(self):
        """Returns None once the venue has closed the connection."""
        while not (trailer := re.search(r"\|10=\d{3}\|", self.input)):
            data = self.socket.recv(65536)
            if not data:
                return None
            self.input += data.decode("latin-1").replace("\x01", "|")
        text, self.input = self.input[: trailer.end()], self.input[trailer.end() :]
        self.received.append(text)
        if "|35=2|" in text:
            seq_num = int(parse_fields(text)["7"])
            if seq_num in self.resent_cancels:
                self.send_message("F", f"{RESEND_FIELDS}|{self.resent_cancels[seq_num]}", seq_num)
                seq_num += 1
            self.send_message("4", f"{RESEND_FIELDS}|123=Y|36={self.next_seq_num}", seq_num)
        return text

    def read_until_idle(self):
        self.socket.settimeout(1)
        with contextlib.suppress(TimeoutError):
            while self.read_message():
                pass
        self.socket.settimeout(30)

    def read_until(self, expected_text):
        while text := self.read_message():
            if expected_text in text:
                return text
        raise ConnectionError(f"{self.name} expected {expected_text} after {self.received[-3:]}")

    def send_request(self, message_type, cl_ord_id, fields):
        """Returns the first answer."""
        transact_time = "" if message_type == "H" else f"|60={format_time()}"
        self.send_message(message_type, f"{fields}|11={cl_ord_id}{transact_time}")
        return self.read_until(f"={cl_ord_id}|")

    def get_status(self, cl_ord_id, fields="55=SYM0000|54=1"):
        request_id = f"790=Q{self.next_seq_num}"
        self.send_message("H", f"11={cl_ord_id}|{fields}|{request_id}")
        return self.read_until(f"|{request_id}|")


class Venue:
    def __init__(self, launcher, directory):
        self.launcher = launcher
        self.directory = directory

    def run_launcher(self, *arguments):
        return subprocess.run([self.launcher, *map(str, arguments)], check=True, stdout=subprocess.PIPE).stdout

    def run_command(self, *arguments):
        return self.run_launcher(*arguments, "--config", self.directory / "cluster.toml")

    def create_files(self):
        self.run_launcher("init", "--dir", self.directory, "--matchers", 3, "--gateways", 2, "--sessions", 12,
                          "--firms", 2, "--symbols", 8, "--base-port", BASE_PORT)
        rows = [row | SESSION_POLICIES.get(row["sender_comp_id"], {}) for row in self.read_rows("sessions.csv")]
        with open(self.directory / "sessions.csv", "w", newline="") as file:
            writer = csv.DictWriter(file, list(dict.fromkeys(column for row in rows for column in row)))
            writer.writeheader()
            writer.writerows(rows)

    def read_rows(self, file_name):
        return list(csv.DictReader((self.directory / file_name).read_text().splitlines()))

    def signal_nodes(self, name_pattern, signal_number):
        for pid_file in self.directory.glob(name_pattern + ".pid"):
            os.kill(int(pid_file.read_text()), signal_number)

    def wait_until_ready(self, gateway_name):
        command = [self.launcher, "status", "--json", "--config", self.directory / "cluster.toml"]
        for _ in range(60):
            nodes = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["nodes"]
            if any(node["name"] == gateway_name and node["state"] == "ready" for node in nodes):
                return
            time.sleep(0.5)
        raise TimeoutError(f"{gateway_name} is not ready: {nodes}")

    def __enter__(self):
        if not (self.directory / "matcher-0").exists():
            self.run_launcher("local", "up", "--dir", self.directory)
            return self
        # The `local up` of 0fc5799f fails on a duplicate instrument.
        for node in ("matcher-0", "matcher-1", "matcher-2", "gateway-0", "gateway-1"):
            self.run_launcher("local", "start", "--dir", self.directory, node)
        for gateway in ("gateway-0", "gateway-1"):
            self.wait_until_ready(gateway)
        return self

    def __exit__(self, *_):
        self.run_launcher("local", "down", "--dir", self.directory)


def run_trading_day(venue, brokers, day):
    buyer, seller, limited = brokers["F001S01"], brokers["F002S01"], brokers["F002S02"]
    buy, sell = f"55=SYM000{day}|54=1", f"55=SYM000{day}|54=2"

    def send_order(broker, name, side, quantity, price, options=""):
        broker.send_request("D", f"{name}{day}", f"{side}|40=2|38={quantity}|44={price}{options}")

    def send_replace(name, original, quantity, price, options=""):
        buyer.send_request("G", f"{name}{day}", f"41={original}{day}|{buy}|40=2|38={quantity}|44={price}{options}")

    # Replaces to at or below CumQty, requests that name a refused ClOrdID, and a replace with another TimeInForce.
    send_order(buyer, "A", buy, 100, 10, "|1=ACCOUNT")
    send_order(seller, "A", sell, 80, 10)
    send_replace("BELOW", "A", 70, 10)
    send_replace("EQUAL", "A", 80, 10)
    buyer.send_request("F", f"CANCEL-REFUSED{day}", f"41=BELOW{day}|{buy}")
    send_replace("REPLACE-REFUSED", "EQUAL", 120, 10)
    send_order(seller, "OFFER", sell, 30, 11)
    send_replace("OTHER-TIF", "A", 150, 11, "|59=4|18=G")
    buyer.send_request("F", f"CANCEL-STALE{day}", f"41=A{day}|{buy}")
    send_order(buyer, "B", buy, 10, 9)
    buyer.send_request("F", f"OTHER-ID{day}", f"41=B{day}|37=1|{buy}")
    send_order(buyer, "GTC", buy, 50, 8, "|59=1")
    send_replace("GTC-LOWER", "GTC", 40, 8, "|59=1")

    # Duplicates, routing fields and refusals.
    send_order(buyer, "A", buy, 1, 1)
    send_order(buyer, "B", "97=Y|" + buy, 1, 1)
    send_replace("BELOW", "GTC-LOWER", 30, 8)
    send_order(buyer, "ROUTED", "115=CLIENT|116=DESK|50=TRADER|" + buy, 5, 2)
    send_order(buyer, "TICK", buy, 1, "1.001")
    send_order(buyer, "TICK", buy, 1, 1)
    send_order(buyer, "SYMBOL", "55=UNKNOWN|54=1", 1, 1)
    buyer.send_request("D", f"STOP{day}", f"{buy}|40=3|38=1|99=5")
    send_order(limited, "LARGE", buy, 101, 1)
    for index in range(12):
        send_order(limited, f"BURST{index}-", buy, 1, 1)
    limited.send_request("H", f"LARGE{day}", buy)

    # FOK, IOC and market orders, and each policy of self-trade prevention.
    send_order(seller, "FOK-KILLED", sell, 1000, 8, "|59=4")
    send_order(seller, "FOK-FILLED", sell, 5, 8, "|59=4")
    send_order(seller, "IOC", sell, 500, 9, "|59=3")
    seller.send_request("D", f"MARKET{day}", f"{sell}|40=1|38=3")
    for name in ("F001S02", "F001S05", "F001S06"):
        send_order(seller, f"BID-{name}-", buy, 2, 13)
        send_order(buyer, f"BID-{name}-", buy, 5, 12)
        send_order(brokers[name], "SELF-FOK", sell, 4, 12, "|59=4")
        send_order(brokers[name], "SELF", sell, 4, 12, "|59=3")

    # Mass requests, one of them on a drop copy.
    for index in range(5):
        send_order(buyer, f"ASK{index}-", sell, 1, 20 + index)
    for broker in (buyer, brokers["F001S03"]):
        broker.send_message("AF", f"584=MASS-STATUS{day}|585=7")
        broker.read_until("|912=Y|")
    buyer.send_request("q", f"MASS-CANCEL{day}", f"530=1|{sell}")
    send_order(brokers["F001S03"], "ON-DROP-COPY", buy, 1, 1)

    # Redefinitions: a halt, and a disabled session and drop copy whose firm trades meanwhile.
    send_order(brokers["F002S05"], "DISCONNECT", sell, 5, 30)
    send_order(brokers["F002S05"], "DISABLED", sell, 5, 15, "|59=1")
    for name in ("F002S05", "F002S03"):
        venue.run_command("sessions", "disable", name)
        brokers[name].read_until("|35=5|")
        brokers[name].log_out()
    send_order(buyer, "TAKE", buy, 2, 15)
    venue.run_command("instruments", "halt", f"SYM000{day}")
    send_order(buyer, "HALTED", buy, 1, 1)
    venue.run_command("instruments", "resume", f"SYM000{day}")
    if day % 3 == 1:
        venue.run_command("cancel-firm", "F002")
    for name in ("F002S05", "F002S03"):
        venue.run_command("sessions", "enable", name)
        time.sleep(0.3)
        brokers[name].log_on()

    # A takeover by the backup gateway, and one back.
    for gateway_index in (1, 0):
        seller.get_status("FLUSH")
        previous_socket = seller.socket
        seller.log_on(gateway_index)
        previous_socket.close()
        send_order(seller, f"MOVED{gateway_index}-", sell, 1, 8)
    send_order(brokers["F002S06"], "DAY", buy, 1, 3)
    for name, broker in brokers.items():
        if name not in ABSENT_SESSIONS:
            broker.get_status("FLUSH")


def run_scenario(venue, brokers, first_day):
    run_trading_day(venue, brokers, first_day)
    for day in (first_day + 1, first_day + 2):
        venue.run_command("close-day")
        resetting = brokers["F002S06"]
        resetting.read_until("|35=5|")
        resetting.log_out()
        time.sleep(0.5)
        resetting.attempt_logon(resetting.next_seq_num)
        resetting.next_seq_num = 1
        resetting.log_on()
        run_trading_day(venue, brokers, day)


def enter_orders_at_limits(brokers, symbol):
    """Rests a partly filled order, unless the release refuses the symbol."""
    parties = "453=7" + "".join(f"|448={str(index) * 20}|447=D|452={index + 1}" for index in range(7))
    for name, terms in (("F001S01", "54=1|38=10|59=1"), ("F002S01", "54=2|38=3|59=3")):
        brokers[name].send_request("D", f"MAX-{uuid.uuid4()}", f"55={symbol}|{terms}|40=2|44=10|1={'A' * 32}|{parties}")


def add_limit_symbols(venue, brokers):
    """With the 17th instrument, 0fc5799f loses the earlier symbols of more than 8 characters."""
    for symbol in LIMIT_SYMBOLS:
        venue.run_command("instruments", "add", symbol, "--tick-size=0.01", "--lot-size=1")
        enter_orders_at_limits(brokers, symbol)


def reuse_limit_symbols(venue, brokers):
    """0fc5799f refuses the lost symbols, and creates a second instrument for the halted one."""
    for action in ("halt", "resume"):
        venue.run_command("instruments", action, LIMIT_SYMBOLS[3])
    for symbol in LIMIT_SYMBOLS:
        enter_orders_at_limits(brokers, symbol)
    for name in brokers.keys() - ABSENT_SESSIONS:
        brokers[name].get_status("FLUSH")


def record_backup(venue):
    venue.run_command("backup", "--to", venue.directory / "backup")
    date = datetime.datetime.now(datetime.timezone.utc).date()
    for kind in ("trades", "orders"):
        rows = venue.run_command("export", kind, "--date", date, "--format", "jsonl", "--archive", venue.directory / "backup/archive")
        (venue.directory / f"expected/{kind}.jsonl").write_bytes(rows)
    (venue.directory / "expected/export.date").write_text(str(date))


def overtake_held_cancels(venue, buyer):
    """Each cluster version answers these cancels differently, so a replay must use the rules of its own."""
    buy = "55=SYM0006|54=1"
    for name in ("RESENT", "GAP-FILLED", "REPLACED"):
        buyer.send_request("D", name, f"{buy}|40=2|38=100|44=1|59=1")
    venue.signal_nodes("matcher-*", signal.SIGKILL)
    venue.signal_nodes("gateway-1", signal.SIGKILL)
    time.sleep(0.5)
    resent_seq_num = buyer.next_seq_num
    for cl_ord_id, name in (("A5", "RESENT"), ("B5", "GAP-FILLED"), ("OVERTAKEN", "REPLACED")):
        assert "|150=6|" in buyer.send_request("F", cl_ord_id, f"41={name}|{buy}")
    venue.signal_nodes("gateway-0", signal.SIGKILL)
    for node in ("matcher-0", "matcher-1", "matcher-2", "gateway-1"):
        venue.run_launcher("local", "start", "--dir", venue.directory, node)
    venue.wait_until_ready("gateway-1")
    buyer.resent_cancels[resent_seq_num] = f"11=A5|41=RESENT|{buy}|60={format_time()}"
    buyer.log_on(1)
    buyer.read_until("|35=2|")
    assert "|150=5|" in buyer.send_request("G", "OVERTAKING", f"41=REPLACED|{buy}|40=2|38=300|44=1|59=1")
    venue.run_launcher("local", "start", "--dir", venue.directory, "gateway-0")
    venue.wait_until_ready("gateway-0")
    buyer.get_status("FLUSH")
    buyer.log_out()
    buyer.log_on()


def refuse_logons(broker):
    broker.log_out()
    assert "|35=5|" in broker.attempt_logon(2)
    assert "|35=5|" in broker.attempt_logon(broker.next_seq_num, "98=0|108=120|789=999999999")
    broker.log_on()
    broker.read_until_idle()


@contextlib.contextmanager
def stop_matchers(venue):
    venue.signal_nodes("matcher-*", signal.SIGKILL)
    time.sleep(0.5)
    yield
    for index in range(3):
        venue.run_launcher("local", "start", "--dir", venue.directory, f"matcher-{index}")
    venue.wait_until_ready("gateway-0")


def reuse_refused_cl_ord_ids(venue, broker):
    buy = "55=SYM0007|54=1"
    terms = f"{buy}|40=2|38=10|44=1|59=1"
    for name in ("FIRST", "SECOND", "THIRD"):
        broker.send_request("D", name, terms)
    with stop_matchers(venue):
        for name in ("FIRST", "SECOND", "THIRD"):
            assert "|380=4|" in broker.send_request("G", f"REFUSED-{name}", f"41={name}|{terms}")
        for name in ("REFUSED-ORDER", "REFUSED-SECOND"):
            assert "|380=4|" in broker.send_request("D", name, terms)
        assert "|150=6|" in broker.send_request("F", "HELD-THIRD", f"41=REFUSED-THIRD|{buy}")
    for name in ("REFUSED-FIRST", "REFUSED-ORDER"):
        broker.send_request("D", name, terms)
    for name in ("REFUSED-FIRST", "REFUSED-SECOND"):
        broker.send_request("F", f"CANCEL-{name}", f"41={name}|{buy}")


def restrict_firms(venue, broker):
    """A budget below the state's size restricts every firm."""
    buy = "55=SYM0007|54=1"
    terms = f"{buy}|40=2|38=10|44=1|59=1"
    for name in ("KEPT", "CANCELLED"):
        broker.send_request("D", name, terms)
    config_path = venue.directory / "cluster.toml"
    config = config_path.read_text()
    with stop_matchers(venue):
        config_path.write_text(config + "\n[storage]\nmemory_budget_mib = 1\n")
    time.sleep(3)
    assert "|150=0|" not in broker.send_request("D", "RESTRICTED", terms)
    for name in ("UNKNOWN", "CANCELLED"):
        broker.send_request("F", f"CANCEL-{name}", f"41={name}|{buy}")
    with stop_matchers(venue):
        config_path.write_text(config)


def run_auctions(venue, brokers, symbol):
    """Cluster version 6 has other rules for several of these orders, so a replay must use those of version 5."""
    buyer, seller = brokers["F001S01"], brokers["F002S01"]

    def send_order(broker, name, side, quantity, price, options=""):
        terms = f"40=2|44={price}" if price else "40=1"
        broker.send_request("D", f"{symbol}-{name}", f"55={symbol}|54={side}|38={quantity}|{terms}{options}")

    venue.run_command("instruments", "add", symbol, "--tick-size=0.01", "--lot-size=1")
    venue.run_command("instruments", "adjust", symbol, "--set", "reference_price=10", "--set", "static_band_percent=20")
    for index, phases in enumerate((("auction",), ("auction", "closing_auction"), ("closing_auction", "auction"))):
        for phase in phases:
            venue.run_command("instruments", "phase", phase, symbol)
            prefix = f"{index}-{phase}"
            send_order(buyer, f"{prefix}-OPENING", 1, 5, 11, "|59=2")
            send_order(buyer, f"{prefix}-CLOSING", 1, 6, 11, "|59=7")
            send_order(buyer, f"{prefix}-MARKET", 1, 3, None)
            send_order(seller, f"{prefix}-ICEBERG", 2, 40, 10, "|111=4")
            send_order(brokers["F001S05"], f"{prefix}-SELF", 2, 4, 9)
        venue.run_command("instruments", "phase", "continuous", symbol)
        send_order(buyer, f"{index}-SWEEP", 1, 30, 11, "|59=3|110=5")
        send_order(buyer, f"{index}-POST-ONLY", 1, 1, 10, "|18=6")
    buyer.get_status("FLUSH")
    fills = [parse_fields(text) for text in buyer.received if "|150=F|" in text]
    venue.run_command("trades", "cancel", fills[-1]["527"], "--reason=price error")
    send_order(seller, "OUTSIDE-BAND", 2, 10, 13)
    send_order(brokers["F001S02"], "KILLED-FOK", 1, 1000, 13, "|59=4")
    send_order(buyer, "MIN-QTY", 1, 1000, 13, "|59=3|110=1000")
    for name in brokers.keys() - ABSENT_SESSIONS:
        brokers[name].get_status("FLUSH")


def crash_during_outage(venue, buyer):
    buy = "55=SYM0005|54=1"
    venue.signal_nodes("matcher-*", signal.SIGSTOP)
    time.sleep(0.1)
    assert "|150=A|" in buyer.send_request("D", "IN-DOUBT", f"97=Y|{buy}|40=2|38=1|44=1")
    assert "|150=E|" in buyer.send_request("G", "IN-DOUBT-REPLACE", f"97=Y|41=ROUTED5|{buy}|40=2|38=4|44=2")
    assert "|150=6|" in buyer.send_request("F", "HELD", f"41=GTC-LOWER5|{buy}")
    assert "|380=4|" in buyer.send_request("D", "REJECTED", f"{buy}|40=2|38=1|44=1")
    venue.signal_nodes("*", signal.SIGKILL)


def record_answers(broker, stop_time, output_directory):
    (output_directory / f"{broker.name}.next").write_text(f"{broker.next_seq_num}\n")
    originals = {parse_fields(text)["34"]: text for text in broker.received}
    orders = [parse_fields(text) for text in broker.received if "|150=0|" in text and "|115=" not in text]
    broker.log_on()
    broker.send_message("1", "112=READY")
    broker.read_until("|112=READY|")
    broker.send_message("2", "7=1|16=0")
    broker.received = []
    broker.get_status("FLUSH")
    resent = []
    for text in broker.received:
        fields = parse_fields(text)
        # A report that the restart itself causes, such as that of a held cancel, has no original.
        is_undelivered = broker.name in ABSENT_SESSIONS and fields.get("60", "") < stop_time
        original = text if is_undelivered else originals.get(fields["34"])
        if original and fields.get("43") == "Y" and fields["35"] not in SESSION_MESSAGE_TYPES:
            assert get_content(text) == get_content(original), (text, original)
            resent.append(original)
    statuses = []
    for order in orders:
        time.sleep(0.25 if "max_orders_per_second" in SESSION_POLICIES.get(broker.name, {}) else 0)
        statuses.append(broker.get_status(order["11"], f"55={order['55']}|54={order['54']}"))
    for suffix, messages in (("resend", resent), ("status", statuses)):
        (output_directory / f"{broker.name}.{suffix}").write_text("".join(text + "\n" for text in messages))


def record_release(launcher, stop_mode, archive_path, work_directory):
    venue = Venue(launcher, work_directory / "venue")
    venue.create_files()
    (venue.directory / "expected").mkdir()
    brokers = {row["sender_comp_id"]: Broker(row) for row in venue.read_rows("brokers.csv")}
    with venue:
        for broker in brokers.values():
            broker.log_on()
        for name in ABSENT_SESSIONS:
            brokers[name].log_out()
        run_scenario(venue, brokers, 0)
        add_limit_symbols(venue, brokers)
        run_auctions(venue, brokers, "EARLY")
        venue.run_command("snapshot")
        while not all("Snapshot at entry" in log.read_text() for log in venue.directory.glob("matcher-*.log")):
            time.sleep(0.1)
        run_scenario(venue, brokers, 3)
        reuse_limit_symbols(venue, brokers)
        run_auctions(venue, brokers, "LATE")
        overtake_held_cancels(venue, brokers["F001S01"])
        for name in ("F001S02", "F001S05", "F001S06"):
            brokers[name].log_on()
            brokers[name].read_until_idle()
        refuse_logons(brokers["F001S02"])
        reuse_refused_cl_ord_ids(venue, brokers["F001S05"])
        restrict_firms(venue, brokers["F001S06"])
        # Lets the leader log the checksum of all reports, which a replay verifies.
        time.sleep(3)
        if stop_mode == "crash":
            crash_during_outage(venue, brokers["F001S01"])
        else:
            record_backup(venue)
    stop_time = format_time()
    shutil.copytree(venue.directory, work_directory / "copy")
    with Venue(launcher, work_directory / "copy"):
        for broker in brokers.values():
            record_answers(broker, stop_time, venue.directory / "expected")
    with zipfile.ZipFile(archive_path, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        for path in sorted(venue.directory.rglob("*")):
            if path.is_file() and not path.name.endswith("lock") and not any(path.match(f"venue/*.{suffix}") for suffix in ("log", "pid")):
                archive.write(path, path.relative_to(venue.directory))


if __name__ == "__main__":
    if len(sys.argv) != 4 or sys.argv[2] not in ("clean", "crash"):
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_release(*sys.argv[1:], pathlib.Path(temporary_directory))
