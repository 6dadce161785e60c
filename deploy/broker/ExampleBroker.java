import java.util.UUID;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FileStoreFactory;
import quickfix.ScreenLogFactory;
import quickfix.Session;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.ClOrdID;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.TransactTime;
import quickfix.fix44.NewOrderSingle;

/** Enters one buy order a second until it is interrupted, and prints every FIX message. See docs/broker-guide.md. */
public final class ExampleBroker {
    public static void main(String[] arguments) throws ConfigError, InterruptedException {
        if (arguments.length != 2) {
            System.err.println("usage: ExampleBroker SETTINGS_FILE SYMBOL");
            System.exit(2);
        }
        SessionSettings settings = new SessionSettings(arguments[0]);
        SocketInitiator initiator = new SocketInitiator(
                new ApplicationAdapter(),
                new FileStoreFactory(settings),
                settings,
                new ScreenLogFactory(settings),
                new DefaultMessageFactory());
        initiator.start();
        Runtime.getRuntime().addShutdownHook(new Thread(initiator::stop));
        Session session = initiator.getManagedSessions().get(0);
        while (true) {
            Thread.sleep(1000);
            // The engine would send an order from before the Logon as a resend, which the venue rejects.
            if (session.isLoggedOn()) {
                session.send(createOrder(arguments[1]));
            }
        }
    }

    private static NewOrderSingle createOrder(String symbol) {
        NewOrderSingle order = new NewOrderSingle(
                new ClOrdID(UUID.randomUUID().toString()), new Side(Side.BUY), new TransactTime(), new OrdType(OrdType.LIMIT));
        order.set(new Symbol(symbol));
        order.set(new OrderQty(100));
        order.set(new Price(10));
        return order;
    }
}
