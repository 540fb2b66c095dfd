package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.getType;
import static dev.novara.gateway.FixMessages.getValue;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;

/** Orders and sessions through a real cluster in which no process fails. */
@ExtendWith(GatewayCluster.Shared.class)
final class FixOrderTest {
  private final GatewayCluster venue;

  private FixClient maker;
  private FixClient taker;

  FixOrderTest(GatewayCluster venue) {
    this.venue = venue;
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
    taker.exchange(
        "35=D 11=b 54=2 44=100 38=1 7003=Y", "150=0", "11=a 150=4 14=40 58=self_trade_prevention");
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
  void aRejectedReplacementChangesNothing() throws Exception {
    taker.exchange("35=D 11=x 54=2 44=95 38=1", "150=0");
    maker.exchange("35=D 11=a 54=1 44=90 38=10", "150=0");
    for (int quantity : List.of(10, 8, 12)) {
      maker.exchange("35=G 11=b 41=a 54=1 44=95 18=6 38=" + quantity, "35=9 39=0 58=would_cross");
    }
    venue.runCommand("firm", "set-limits", "--firm", maker.firm, "--max-quantity", 10);
    maker.exchange("35=G 11=b 41=a 54=1 44=90 38=11", "35=9 39=0 58=quantity_limit");
    venue.runCommand("halt");
    maker.exchange("35=G 11=b 41=a 54=1 44=90 38=12", "35=9 39=0 58=halted");
    maker.exchange("35=G 11=b 41=a 54=1 44=89 38=8", "35=9 39=0 58=halted");
    venue.runCommand("resume");
    taker.exchange("35=D 11=y 54=2 40=1 38=99", "150=0", "150=F 32=10 31=90", "150=4");
    maker.expect("150=F 11=a 39=2 38=10");
  }

  /** The fills come from the feed, which names no firm in the rejections between them. */
  @Test
  void everyOrderAboveTheRequestRateGetsAnAnswer() throws Exception {
    int orderCount = 500;
    maker.exchange("35=D 11=a 54=1 44=90 38=" + orderCount, "150=0");
    venue.runCommand("firm", "set-limits", "--firm", taker.firm, "--max-request-rate", 50);
    for (int index = 0; index < orderCount; index++) {
      taker.send("35=D 54=2 44=90 38=1 59=3 11=" + index);
    }

    int rejectionCount = 0;
    for (int completedCount = 0; completedCount < orderCount; ) {
      Message report = taker.receive();
      completedCount += getValue(report, 151).equals("0") ? 1 : 0;
      rejectionCount += report.toString().contains("58=rate_limit") ? 1 : 0;
    }
    assertThat(rejectionCount).isPositive();
  }

  /** FIX 4.4 matrices C.3.b and C.3.c. */
  @Test
  void aTotalAtOrBelowTheFilledQuantityEndsTheOrderAsFilled() throws Exception {
    for (String terms : List.of("44=90 38=3", "44=91 38=2")) {
      String id = terms.substring(3, 5);
      maker.exchange("35=D 54=1 44=90 38=10 11=" + id, "150=0");
      taker.exchange("35=D 54=2 44=90 38=3 11=" + id, "150=0", "150=F");
      maker.exchange(
          "35=G 54=1 11=r" + id + " 41=" + id + " " + terms, "150=F", "150=5 39=2 38=3 14=3 151=0");
    }
    assertThat(venue.countRestingOrders(maker.firm)).isZero();
  }

  /** FIX 4.4 matrices F.1.a, F.1.b and G.1.c. */
  @Test
  void everyClOrdIdOfALiveOrderGetsItsState() throws Exception {
    maker.exchange("35=D 11=a 54=1 44=90 38=10 1=old", "150=0");
    taker.exchange("35=D 11=x 54=2 44=90 38=3", "150=0", "150=F");
    maker.expect("150=F");
    String state = " 39=1 14=3 151=7";
    maker.exchange("35=D 11=a 54=1 44=90 38=10", "150=8 103=6 11=a" + state);
    maker.exchange("35=D 11=a 54=1 44=0 38=10", "150=8 103=6 11=a" + state);
    maker.exchange("35=D 11=a 54=1 44=90 38=10 97=Y", "150=I 11=a" + state);
    maker.exchange("35=G 11=b 41=a 54=1 44=91 38=10 1=new", "150=5 1=new" + state);
    maker.exchange("35=G 11=c 41=b 54=1 44=92 38=10", "150=5 1=new" + state);
    maker.exchange("35=G 11=b 41=a 54=1 44=91 38=10 97=Y", "150=I 11=c 44=92" + state);
    maker.exchange("35=D 11=a 54=1 44=90 38=10", "150=8 103=6 11=a" + state);
    maker.exchange("35=H 11=a 54=1 790=q1", "150=I 11=c 41=a 790=q1" + state);
    maker.exchange("35=G 11=d 41=c 54=1 44=0 38=10", "35=9 39=1 58=invalid_price");
    maker.exchange("35=H 11=d 54=1", "150=I" + state);
    maker.exchange("35=F 11=e 41=a 54=1", "150=4 11=e 41=c 14=3 151=0");
    maker.exchange("35=H 11=b 54=1", "150=I 39=4 14=3");
  }

  @Test
  void aCancelMayFollowAReplacementAtOnce() throws Exception {
    taker.exchange("35=D 11=x 54=2 44=95 38=1", "150=0");
    maker.send("35=D 11=a 54=1 44=90 38=10");
    maker.send("35=G 11=b 41=a 54=1 44=91 38=12");
    maker.exchange("35=F 11=c 41=b 54=1", "150=0", "150=5 11=b", "150=4 11=c 41=b 38=12");
    maker.send("35=D 11=d 54=1 44=90 38=10");
    maker.send("35=G 11=e 41=d 54=1 44=95 38=12 18=6");
    maker.exchange("35=F 11=f 41=e 54=1", "150=0", "35=9 11=e 39=0", "150=4 11=f 41=d 38=10");
    assertThat(venue.countRestingOrders(maker.firm)).isZero();
  }

  @Test
  void aCancelBehindARejectedReplacementPrecedesALaterOrder() throws Exception {
    venue.runCommand("firm", "set-limits", "--firm", maker.firm, "--max-quantity", 10);
    maker.exchange("35=D 11=a 54=2 44=90 38=10", "150=0");
    maker.sendTogether(
        "35=G 11=b 41=a 54=2 44=90 38=11", "35=F 11=c 41=b 54=2", "35=D 11=d 54=1 44=90 38=1 59=3");
    for (String fields : List.of("35=9 11=b", "150=4 11=c 14=0", "150=0 11=d", "150=4 14=0")) {
      maker.expect(fields);
    }
  }

  @Test
  void everyReportOfAStepHasItsTime() throws Exception {
    maker.exchange("35=D 11=a 54=2 44=100 38=1", "150=0");
    taker.send("35=D 11=x 54=1 44=100 38=1");
    Message acceptance = taker.expect("150=0");
    Message fill = taker.expect("150=F");
    assertThat(getValue(acceptance, 17))
        .isEqualTo(getValue(fill, 527).replaceFirst("-1-", "-0-") + "-A");
    assertThat(getValue(acceptance, 60)).isEqualTo(getValue(fill, 60));
  }

  @Test
  void theCloseExpiresDayOrdersOnly() throws Exception {
    maker.exchange("35=D 11=a 54=1 44=90 38=1", "150=0");
    maker.exchange("35=D 11=b 54=1 44=90 38=2 59=0", "150=0");
    maker.exchange("35=G 11=c 41=b 54=1 44=91 38=3", "150=5");
    maker.exchange("35=D 11=d 54=1 44=89 38=4 59=1", "150=0");
    maker.exchange("35=G 11=e 41=d 54=1 44=89 38=4 59=0", "35=9 58=unsupported");
    venue.runCommand("close");
    maker.expect("11=a 150=C 39=C 151=0 58=end_of_day");
    maker.expect("11=c 150=C 39=C 151=0 58=end_of_day");
    maker.exchange("35=D 11=f 54=1 44=90 38=1", "150=8 103=2");
    venue.runCommand("resume");
    taker.exchange(
        "35=D 11=x 54=2 40=1 38=9", "150=0", "150=F 31=89 32=4", "150=4 58=unfilled_remainder");
  }

  @Test
  void theTradeRecordHasEachSidesAccountAndCurrentClOrdId() throws Exception {
    maker.exchange("35=D 11=a 1=desk,1 54=2 44=101 38=2", "150=0");
    maker.exchange("35=G 11=b 41=a 54=2 44=100 38=2", "150=5");
    taker.exchange("35=D 11=x 54=1 44=99 38=1", "150=0");
    taker.exchange("35=G 11=y\"z 41=x 1=fund 54=1 44=100 38=1", "150=5", "150=F");
    maker.expect("150=F");

    String row = venue.runCommand("trades", "--firm", maker.firm).lines().toList().getLast();
    assertThat(row).endsWith(",fund,\"y\"\"z\",\"desk,1\",b");
    // The orders precede this range.
    String step = row.substring(0, row.indexOf(','));
    assertThat(venue.runCommand("trades", "--from", step, "--to", step).lines()).endsWith(row);
    Path directory = venue.config.replicas().getFirst().directory();
    GatewayCluster.waitUntil(
        () ->
            CommandResult.runNovara(
                    "trades", "--directory", directory, "--from", step, "--to", step)
                .output()
                .contains(row));
    assertThat(
            venue.runCommand("trades", "--key-of-firm", maker.firm, "--from", step, "--to", step))
        .endsWith(",,,,\n");
    maker.exchange("35=F 11=c 41=b 54=2", "150=4");
  }

  @Test
  void bothSidesGetTheIdAndTimeOfTheTradeRecord() throws Exception {
    maker.exchange("35=D 11=a 54=2 44=100 38=1", "150=0");
    maker.exchange("35=D 11=b 54=2 44=100 38=1", "150=0");
    taker.exchange("35=D 11=x 54=1 44=100 38=2", "150=0");
    List<Message> fills =
        List.of(maker.receive(), taker.receive(), maker.receive(), taker.receive());
    List<Map<String, String>> trades = venue.readTrades(maker.firm);
    for (int index = 0; index < fills.size(); index++) {
      Map<String, String> trade = trades.get(index / 2);
      assertThat(getValue(fills.get(index), 527)).isEqualTo(trade.get("trade_id"));
      assertThat(fills.get(index).getUtcTimeStamp(60).toInstant(ZoneOffset.UTC))
          .isEqualTo(Instant.parse(trade.get("time")).truncatedTo(ChronoUnit.MILLIS));
    }
    assertThat(fills).extracting(fill -> getValue(fill, 17)).doesNotHaveDuplicates();
    assertThat(trades).extracting(trade -> trade.get("trade_id")).doesNotHaveDuplicates();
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
    maker.exchange("35=q 11=g 530=7 54=1", "35=r 531=0 532=0 58=unsupported");
    for (String scope :
        List.of("530=1 48=IBM", "530=1 55=NOVARA 48=IBM", "530=7 55=IBM", "530=1")) {
      maker.exchange("35=q 11=g " + scope, "35=r 531=0 532=1 58=unknown_symbol");
    }
    maker.exchange("35=q 11=g 530=7 336=EVENING", "35=r 531=0 532=0");
    maker.exchange(
        "35=q 11=h 530=7", "35=r 531=7 533=2", "150=4 11=d 58=mass_cancel", "150=4 11=e");
  }

  @Test
  void reportsTheOperatorsControls() throws Exception {
    maker.exchange("35=D 11=a 54=1 44=90 38=10", "150=0");
    venue.runCommand("firm", "cancel-all", "--firm", maker.firm);
    maker.expect("150=4 11=a 151=0 58=canceled_by_operator");
    maker.exchange("35=D 11=c 54=1 44=90 38=10", "150=0");
    venue.runCommand("firm", "suspend", "--firm", maker.firm);
    maker.expect("150=4 11=c 151=0 58=firm_suspended");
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
    maker.exchange("35=D 11=a 54=1 44=90 38=1 423=9", "150=8 103=11");
    maker.exchange("35=D 11=a 54=1 44=90 38=1 48=IBM", "150=8 103=1");
    maker.exchange("35=D 54=1 44=90 38=1 11=" + "x".repeat(65), "150=8 103=11");
    maker.exchange("35=D 54=1 44=90 38=1 11=" + "x".repeat(3900), "35=3 371=11 373=5");
    maker.exchange("35=D 11=a 54=1 44=90 38=1 9000=Y", "35=3 371=9000 373=0");
    maker.exchange("35=D 11=a 44=90 38=1", "35=3 371=54");
    maker.exchange("35=BE 923=a 924=4 553=user", "35=j 380=3");
    assertThat(venue.countRestingOrders(maker.firm)).isZero();
  }

  /** On the gateway's manual clock, a slow host makes no order of the burst stale. */
  @Test
  void deliversReportsOnceAcrossReconnectsAndResets(@TempDir Path directory) throws Exception {
    try (var gateway = new InProcessGateway(directory);
        var burstMaker = gateway.createClient().logOn("");
        var burstTaker = gateway.createClient().logOn("")) {
      assertReportsAreDeliveredOnce(burstMaker, burstTaker);
      burstMaker.exchange("35=F 11=b 41=a 54=2", "150=4");
    }
  }

  private static void assertReportsAreDeliveredOnce(FixClient maker, FixClient taker)
      throws Exception {
    maker.exchange("35=D 11=a 54=2 44=100 38=300", "150=0");
    maker.logOut();
    for (int index = 0; index < 300; index++) {
      taker.send("35=D 54=1 44=100 38=1 11=" + index);
    }
    for (int index = 0; index < 300; index++) {
      taker.expect("150=0");
      taker.expect("150=F");
    }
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
    maker.logOn("").expect("150=4 11=a 58=cancel_on_disconnect");
  }

  @Test
  void aDropCopyHasItsOwnPasswordAndTheFirmsTrades() throws Exception {
    String logon = "35=A 34=1 56=NOVARA-COPY 98=0 108=120 141=Y 554=";
    Path passwordFile =
        maker.getPasswordFile().resolveSibling("firm" + maker.firm + ".drop-copy-password");
    Files.writeString(passwordFile, "secret");
    try (FixClient copy = venue.createClient(maker.firm)) {
      copy.connect().exchangeRaw(logon + Files.readString(maker.getPasswordFile()).strip());
      copy.assertDisconnected();
      copy.connect().exchangeRaw(logon + "secret", "35=A");

      maker.exchange("35=D 11=a 54=2 44=100 38=2", "150=0");
      taker.exchange("35=D 11=x 54=1 44=100 38=2", "150=0", "150=F");
      FixMessages.assertFields(
          copy.readMessage(), "35=AE 32=2 17=" + getValue(maker.expect("150=F"), 17));
      Files.delete(passwordFile);
      copy.assertDisconnected();
    }
  }

  @Test
  void repeatsEachProvisionalNoticeAsFinal() throws Exception {
    maker.logOut();
    maker.logOn(" 7002=Y");
    maker.send("35=D 11=a 54=2 44=100 38=5");
    String firstId = getValue(maker.expect("150=I 7004=P 7005=0"), 17);
    maker.expect("7004=F 17=" + firstId);
    maker.expect("150=0 7004=");
    taker.exchange("35=D 11=x 54=1 44=100 38=2", "150=0", "150=F");
    String secondId = getValue(maker.expect("150=I 7004=P 7005=F 11=a 32=2 31=100"), 17);
    assertThat(secondId).isNotEqualTo(firstId);
    maker.expect("150=I 7004=F 17=" + secondId);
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
    maker.logOn("").exchange("35=H 11=a 54=2", "150=I 34=6");
    Files.writeString(maker.getPasswordFile(), "replacement\n");
    maker.assertDisconnected();
    waitUntil(() -> venue.readGatewayCounter("fix_sessions") == 1);
    maker.logOn("");
  }

  @Test
  void aSessionThatDoesNotReadLosesNothingAndHarmsNoOther() throws Exception {
    // The reports exceed the socket buffers and the gateway's output backlog.
    int requestCount = 20_000;
    String longFields = " 55=%1$s 1=%1$s 790=%1$s".formatted("x".repeat(128));
    for (int index = 0; index < requestCount; index++) {
      maker.send("35=H 54=1 11=" + index + longFields);
    }
    taker.exchange("35=D 11=x 54=1 44=1 38=1", "150=0");
    for (int index = 0; index < requestCount; index++) {
      Message report = maker.receive();
      assertThat(getType(report) + getValue(report, 11)).isEqualTo("8" + index);
    }
  }
}
