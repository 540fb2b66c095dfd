package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.createMessage;
import static dev.novara.gateway.FixMessages.getType;
import static dev.novara.gateway.FixMessages.getValue;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.CommandResult;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quickfix.Message;

/** Orders and sessions through a real cluster in which no process fails. */
final class FixOrderTest {
  private static GatewayCluster venue;

  private FixClient maker;
  private FixClient taker;

  @BeforeAll
  static void startCluster() {
    venue = new GatewayCluster();
  }

  @AfterAll
  static void stopCluster() {
    venue.close();
  }

  @BeforeEach
  void logOn() throws Exception {
    maker = venue.createClient().logOn("");
    taker = venue.createClient().logOn("");
  }

  /** The next test needs an empty book. */
  @AfterEach
  void cancelOrders() throws Exception {
    for (FixClient client : List.of(maker, taker)) {
      client.send("35=q 11=last 530=7");
      while (!getValue(client.receive(), 11).equals("last")) {}
      client.close();
    }
  }

  @Test
  void reportsEachOrderType() throws Exception {
    maker.exchange("35=D 11=a 54=2 44=100 38=5 1=desk", "150=0 39=0 151=5 14=0 1=desk");
    maker.exchange("35=D 11=b 54=2 44=101.00 38=5 18=6", "150=0 44=101");
    taker.exchange("35=D 11=c 54=1 44=100 38=1 18=6", "150=8 39=8 151=0 58=would_cross");
    taker.exchange("35=D 11=d 54=1 44=101 38=11 59=4", "150=0", "150=4 39=4 14=0 151=0");
    taker.exchange(
        "35=D 11=e 54=1 44=100 38=7 59=3", "150=0", "150=F 39=1 32=5 31=100 851=2", "150=4 14=5");
    maker.expect("11=a 150=F 39=2 32=5 31=100 151=0 14=5 851=1");
    maker.exchange("35=D 11=f 54=2 44=102 38=1", "150=0");
    taker.exchange(
        "35=D 11=g 54=1 40=1 38=6", "150=0 44=", "150=F 31=101", "150=F 39=2 14=6 6=101.16667");
  }

  @Test
  void reportsEveryFillOfALongOrder() throws Exception {
    for (int index = 0; index < 40; index++) {
      maker.exchange("35=D 54=2 44=100 38=1 11=" + index, "150=0");
    }
    taker.exchange("35=D 11=a 54=1 44=100 38=45", "150=0");
    for (int index = 0; index < 40; index++) {
      taker.expect("150=F 39=1 14=" + (index + 1));
      maker.expect("150=F 39=2 11=" + index);
    }
    taker.exchange("35=H 11=a 54=1", "150=I 39=1 151=5");
    taker.exchange("35=D 11=b 54=2 44=100 38=1 7003=Y", "150=0", "11=a 150=4 14=40");
  }

  @Test
  void replacementsCountTheFilledQuantity() throws Exception {
    maker.exchange("35=D 11=a 54=1 44=90 38=100", "150=0");
    taker.exchange("35=D 11=x 54=2 44=90 38=30", "150=0", "150=F");
    maker.expect("150=F 14=30 151=70");
    maker.exchange("35=G 11=b 41=a 54=1 44=91 38=100", "150=5 39=1 11=b 41=a 38=100 14=30 151=70");
    maker.exchange("35=G 11=c 41=b 54=1 44=91 38=80", "150=5 38=80 151=50");
    maker.exchange("35=G 11=d 41=c 54=1 44=92 38=60", "150=5 38=60 44=92 151=30");
    maker.exchange("35=G 11=e 41=d 54=1 44=93 38=70", "150=5 38=70 44=93 151=40");
    taker.exchange("35=D 11=y 54=2 40=1 38=999", "150=0", "150=F 32=40 31=93", "150=4");
    maker.expect("11=e 150=F 39=2 14=70");
    maker.exchange("35=G 11=f 41=e 54=1 44=93 38=99", "35=9 434=2 102=0 39=2");
  }

  @Test
  void aRejectedReplacementReportsWhatRemains() throws Exception {
    taker.exchange("35=D 11=x 54=2 44=95 38=1", "150=0");
    maker.exchange("35=D 11=a 54=1 44=90 38=10", "150=0");
    maker.exchange("35=G 11=b 41=a 54=1 44=95 38=10 18=6", "35=9 39=0 58=would_cross");
    maker.exchange("35=G 11=c 41=a 54=1 44=95 38=8 18=6", "35=9 39=0", "150=D 11=a 38=8 44=90");
    maker.exchange("35=G 11=d 41=a 54=1 44=95 38=9 18=6", "35=9 39=4", "150=4 11=a 151=0");
    assertThat(venue.countRestingOrders(maker.firm)).isZero();
  }

  @Test
  void cancelsAndAnswersStatusRequests() throws Exception {
    maker.send("35=D 11=a 54=1 44=90 38=10");
    maker.exchange("35=F 11=b 41=a 54=1", "150=0", "150=4 39=4 11=b 41=a 151=0");
    maker.exchange("35=F 11=c 41=a 54=1", "35=9 434=1 102=0 39=4");
    maker.exchange("35=H 11=a 54=1", "150=I 39=4 17=0");
    maker.exchange("35=D 11=a 54=1 44=90 38=10", "150=8 103=6");
    maker.exchange("35=D 11=d 54=1 44=90 38=10", "150=0");
    maker.exchange("35=D 11=e 54=2 44=99 38=10", "150=0");
    taker.exchange("35=F 11=f 41=d 54=1", "35=9 102=1 37=NONE");
    taker.exchange("35=H 11=d 54=1", "150=I 39=8 103=5");
    maker.exchange("35=q 11=g 530=7 54=1", "35=r 531=0 58=unsupported");
    maker.exchange("35=q 11=h 530=7", "35=r 531=7 533=2", "150=4 11=d", "150=4 11=e");
  }

  @Test
  void reportsTheOperatorsControls() throws Exception {
    maker.exchange("35=D 11=a 54=1 44=90 38=10", "150=0");
    CommandResult.runNovara(
            "firm", "suspend", "-c", venue.cluster.getConfigFile(), "--firm", maker.firm)
        .assertSuccess();
    maker.expect("150=4 11=a 151=0");
    maker.exchange("35=D 11=b 54=1 44=90 38=10", "150=8 58=firm_suspended");
  }

  @Test
  void rejectsWhatItCannotExecuteExactly() throws Exception {
    maker.exchange("35=D 11=a 54=1 44=90.5 38=1", "150=8 58=invalid_price");
    maker.exchange("35=D 11=a 54=1 38=1", "150=8 58=invalid_price");
    maker.exchange("35=D 11=a 54=1 44=90 38=4294967297", "150=8 58=invalid_quantity");
    maker.exchange("35=D 11=a 54=1 44=90 38=1 55=IBM", "150=8 103=1 55=IBM");
    maker.exchange("35=D 11=a 54=5 44=90 38=1", "150=8 103=11");
    maker.exchange("35=D 11=a 54=1 44=90 38=9 111=1", "150=8 103=11");
    maker.exchange("35=D 11=a 54=1 40=1 38=1 59=4", "150=8 103=11");
    maker.exchange("35=D 11=a 44=90 38=1", "35=3 371=54");
    maker.exchange("35=AF 584=a 585=7", "35=j 380=3");
    assertThat(venue.countRestingOrders(maker.firm)).isZero();
  }

  @Test
  void deliversReportsOnceAcrossReconnectsAndResets() throws Exception {
    maker.exchange("35=D 11=a 54=2 44=100 38=300", "150=0");
    maker.logOut();
    for (int index = 0; index < 300; index++) {
      taker.send("35=D 54=1 44=100 38=1 11=" + index);
    }
    waitUntil(() -> venue.countRestingOrders(maker.firm) == 0);
    maker.logOn(" 141=Y");
    for (String possibleDuplicateFlag : List.of("", "Y")) {
      for (int index = 1; index <= 300; index++) {
        maker.expect("150=F 14=" + index + " 43=" + possibleDuplicateFlag);
      }
      maker.requestResend(possibleDuplicateFlag.isEmpty() ? 1 : 302);
    }
    maker.exchange("35=H 11=a 54=2", "150=I 39=2");
    maker.exchange("35=D 11=a 54=2 44=200 38=1", "150=0");
  }

  @Test
  void cancelsOnDisconnectOnlyOnRequest() throws Exception {
    maker.exchange("35=D 11=a 54=2 44=100 38=1", "150=0");
    maker.logOut();
    maker.logOn(" 7001=Y").exchange("35=H 11=a 54=2", "150=I 39=0");
    maker.close();
    waitUntil(() -> venue.countRestingOrders(maker.firm) == 0);
    maker.logOn("").expect("150=4 11=a");
  }

  @Test
  void repeatsEachProvisionalNoticeAsFinal() throws Exception {
    maker.logOut();
    maker.logOn(" 7002=Y");
    maker.exchange(
        "35=D 11=a 54=2 44=100 38=5", "150=I 7004=P 7005=0 17=P-1", "7004=F 17=P-1", "150=0 7004=");
    taker.exchange("35=D 11=x 54=1 44=100 38=2", "150=0", "150=F");
    maker.expect("150=I 7004=P 7005=F 11=a 32=2 31=100 17=P-2");
    maker.expect("150=I 7004=F 17=P-2");
    maker.expect("150=F 32=2 7004=");
  }

  @Test
  void aLogonWithoutTheFirmsPasswordChangesNothing() throws Exception {
    maker.exchange("35=D 11=a 54=2 44=100 38=1", "150=0");
    maker.logOut();
    String otherPassword = Files.readString(taker.getPasswordFile()).strip();
    for (int firm : List.of(maker.firm, 0, 9999)) {
      try (FixClient other = venue.createClient(firm).connect()) {
        other.send("35=A 98=0 108=30 141=Y 554=" + otherPassword);
        other.assertDisconnected();
      }
    }
    try (FixClient second = venue.createClient(taker.firm).connect()) {
      second.send("35=A 98=0 108=30 141=Y 554=" + otherPassword);
      second.assertDisconnected();
    }
    maker.logOn("").exchange("35=H 11=a 54=2", "150=I 34=5");
    Files.writeString(maker.getPasswordFile(), "replacement\n");
    maker.assertDisconnected();
    waitUntil(() -> venue.readGatewayCounter("fix_sessions") == 1);
    maker.logOn("");
  }

  @Test
  void aMalformedOrUnreadSessionHarmsNoOther() throws Exception {
    String heartbeat = createMessage("35=0 34=2").toString();
    for (String text :
        List.of(
            "GET / HTTP/1.1\r\n", "8=FIX.4.4\u00019=999999999", heartbeat.replace("=2", "=3"))) {
      try (FixClient malformed = venue.createClient().logOn("")) {
        malformed.writeText(text);
        malformed.assertDisconnected();
      }
    }
    // The reports exceed the socket buffers and the gateway's output backlog.
    int requestCount = 4000;
    for (int index = 0; index < requestCount; index++) {
      maker.send("35=H 54=1 11=" + index + " 55=" + "x".repeat(3500));
    }
    taker.exchange("35=D 11=x 54=1 44=1 38=1", "150=0");
    for (int index = 0; index < requestCount; index++) {
      Message report = maker.receive();
      assertThat(getType(report) + getValue(report, 11)).isEqualTo("8" + index);
    }
  }
}
