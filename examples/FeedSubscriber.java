// Prints every trade of the order-by-order feed. It needs only the JDK:
//
//   java examples/FeedSubscriber.java feeds.csv
//
// It fetches a snapshot, follows the feed from there, and resumes at the next learner after a failure. The field offsets
// are those of market-data-schema.xml; a larger program would generate its decoders from that file with the SBE tool.

static final String SNAPSHOT_SESSION = "SNAPSHOT";
static final int HEADER_LENGTH = 8;
static final int INSTRUMENT_DEFINED = 3;
static final int ORDER_EXECUTED = 7;
static final int HIDDEN_TRADE_EXECUTED = 9;
static final int TRADE_CANCELLED = 10;
static final int SNAPSHOT_STARTED = 12;

record Position(String session, long sequenceNumber) {}

final Map<Integer, String> symbolsById = new HashMap<>();

/** The next message of the feed, or null while a snapshot is needed. */
Position position;

/** Where the feed continues after the snapshot that is being read. */
Position snapshotPosition;

void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 1) {
        System.err.println("usage: java FeedSubscriber.java FEEDS_CSV");
        System.exit(2);
    }
    List<String> lines = Files.readAllLines(Path.of(arguments[0])).stream().filter(line -> !line.isBlank()).toList();
    List<String> columns = List.of(lines.getFirst().split(","));
    for (int rowIndex = 1; ; ) {
        String[] cells = lines.get(rowIndex).split(",");
        Function<String, String> row = column -> cells[columns.indexOf(column)];
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(row.apply("host"), Integer.parseInt(row.apply("binary_port"))), 1000);
            socket.setSoTimeout(2000);
            Position start = position == null ? new Position(SNAPSHOT_SESSION, 1) : position;
            sendPacket(socket, 'L', String.format(Locale.ROOT, "%-6s%-10s%10s%20d",
                    row.apply("username"), row.apply("password"), start.session(), start.sequenceNumber()));
            readPackets(socket);
        } catch (IOException e) {
            System.err.println(row.apply("name") + ": " + e);
            rowIndex = rowIndex % (lines.size() - 1) + 1;
            Thread.sleep(50);
        }
    }
}

/** Returns at the end of a snapshot. */
void readPackets(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    for (long lastHeartbeatNs = System.nanoTime(); ; ) {
        byte[] payload = new byte[input.readUnsignedShort() - 1];
        int type = input.readByte();
        input.readFully(payload);
        switch (type) {
            case 'A' -> System.err.println("logged in at " + decodeText(payload, 0, payload.length));
            case 'S' -> {
                handleMessage(payload);
                if (position != null) {
                    position = new Position(position.session(), position.sequenceNumber() + 1);
                }
            }
            case 'Z' -> {
                position = snapshotPosition;
                return;
            }
            case 'J' -> {
                position = null;
                throw new IOException(payload[0] == 'A' ? "wrong username or password" : "a new snapshot is needed");
            }
            case '+' -> throw new IOException("the feed is " + decodeText(payload, 0, payload.length));
            default -> {}
        }
        if (System.nanoTime() - lastHeartbeatNs > 1_000_000_000) {
            lastHeartbeatNs = System.nanoTime();
            sendPacket(socket, 'R', "");
        }
    }
}

void handleMessage(byte[] bytes) {
    ByteBuffer header = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int blockLength = header.getShort(0);
    ByteBuffer block = header.slice(HEADER_LENGTH, blockLength).order(ByteOrder.LITTLE_ENDIAN);
    switch (header.getShort(2)) {
        case SNAPSHOT_STARTED ->
            snapshotPosition = new Position(decodeText(bytes, HEADER_LENGTH + 9, 10), block.getLong(19));
        case INSTRUMENT_DEFINED -> {
            int symbolOffset = HEADER_LENGTH + blockLength;
            symbolsById.put(block.getInt(9), decodeText(bytes, symbolOffset + 1, bytes[symbolOffset]));
        }
        case ORDER_EXECUTED -> printTrade(block, block.getLong(46), block.getLong(54), block.getLong(30));
        case HIDDEN_TRADE_EXECUTED -> printTrade(block, block.getLong(13), block.getLong(21), block.getLong(29));
        case TRADE_CANCELLED ->
            System.out.println(Instant.EPOCH.plusNanos(block.getLong(0)) + " " + symbolsById.get(block.getInt(9))
                    + ": cancelled trade " + block.getLong(13));
        default -> {}
    }
}

void printTrade(ByteBuffer block, long tradeId, long price, long quantity) {
    System.out.printf(
            Locale.ROOT,
            "%s %s: %d at %s, trade %d%n",
            Instant.EPOCH.plusNanos(block.getLong(0)),
            symbolsById.get(block.getInt(9)),
            quantity,
            BigDecimal.valueOf(price, 8).stripTrailingZeros().toPlainString(),
            tradeId);
}

static void sendPacket(Socket socket, char type, String payload) throws IOException {
    ByteBuffer packet = ByteBuffer.allocate(3 + payload.length());
    packet.putShort((short) (1 + payload.length())).put((byte) type).put(payload.getBytes(StandardCharsets.US_ASCII));
    socket.getOutputStream().write(packet.array());
}

static String decodeText(byte[] bytes, int offset, int length) {
    return new String(bytes, offset, length, StandardCharsets.US_ASCII);
}
