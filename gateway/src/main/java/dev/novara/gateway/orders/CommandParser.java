package dev.novara.gateway.orders;

import dev.novara.client.RequestType;
import dev.novara.gateway.orders.Command.Kind;
import dev.novara.gateway.session.ReceivedMessage;
import dev.novara.gateway.session.Tags;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.*;
import quickfix.field.MassStatusReqType;
import quickfix.field.NoPartyIDs;

/** Converts one application message, which has passed dictionary validation, to a command. */
public final class CommandParser {
  private static final int MAX_ID_LENGTH = 64;

  /** A longer value gets a session-level Reject, which does not repeat it. */
  static final int MAX_ECHOED_LENGTH = 128;

  private static final List<Integer> ECHOED_TAGS =
      List.of(ClOrdID.FIELD, OrigClOrdID.FIELD, Account.FIELD, Symbol.FIELD, OrdStatusReqID.FIELD);

  private static final Pattern DECIMAL =
      Pattern.compile("(?=.{1,64}$)([0-9]+\\.?|[0-9]*\\.[0-9]+)");
  private static final BigDecimal MAX_UNIT_COUNT = BigDecimal.valueOf(Integer.MAX_VALUE);

  /**
   * The FIX 4.4 instructions that change an order's price, quantity, time or terms. Dictionary
   * validation admits no field of another version, and the remaining ones only describe the order.
   */
  private static final List<Integer> UNSUPPORTED_ORDER_TAGS =
      List.of(
          MinQty.FIELD,
          MaxFloor.FIELD,
          MaxShow.FIELD,
          StopPx.FIELD,
          EffectiveTime.FIELD,
          ExpireTime.FIELD,
          ExpireDate.FIELD,
          NoTradingSessions.FIELD,
          CashOrderQty.FIELD,
          OrderPercent.FIELD,
          PegOffsetValue.FIELD,
          PegMoveType.FIELD,
          PegOffsetType.FIELD,
          PegLimitType.FIELD,
          PegRoundDirection.FIELD,
          PegScope.FIELD,
          DiscretionInst.FIELD,
          DiscretionOffsetValue.FIELD,
          DiscretionMoveType.FIELD,
          DiscretionOffsetType.FIELD,
          DiscretionLimitType.FIELD,
          DiscretionRoundDirection.FIELD,
          DiscretionScope.FIELD,
          TargetStrategy.FIELD,
          TargetStrategyParameters.FIELD,
          ParticipationRate.FIELD,
          Yield.FIELD,
          Spread.FIELD,
          Price2.FIELD,
          OrderQty2.FIELD,
          SettlDate.FIELD,
          SettlDate2.FIELD,
          NoStipulations.FIELD);

  /** They select one contract among those of a symbol, which the gateway cannot verify. */
  private static final List<Integer> CONTRACT_TAGS =
      List.of(
          MaturityMonthYear.FIELD,
          MaturityDate.FIELD,
          PutOrCall.FIELD,
          StrikePrice.FIELD,
          ContractSettlMonth.FIELD);

  /** Fields that would limit a mass cancel or a mass status to some orders. */
  private static final List<Integer> UNSUPPORTED_SELECTION_TAGS =
      List.of(
          TradingSessionID.FIELD,
          TradingSessionSubID.FIELD,
          UnderlyingSymbol.FIELD,
          UnderlyingSecurityID.FIELD);

  /**
   * The criteria of MassCancelRequestType 3 to 5, unless they describe a named instrument. FIX 4.4
   * selects orders by no other attribute of an instrument.
   */
  private static final List<Integer> INSTRUMENT_CLASS_TAGS =
      List.of(Product.FIELD, CFICode.FIELD, SecurityType.FIELD);

  /** Each of these fields may state the one value that the venue implements. */
  private static final Map<Integer, String> FIXED_VALUES_BY_TAG =
      Map.of(
          SettlType.FIELD,
          "0",
          PriceType.FIELD,
          "2",
          QtyType.FIELD,
          "0",
          LocateReqd.FIELD,
          "N",
          ForexReq.FIELD,
          "N");

  private final Message message;
  private final Instrument instrument;
  private @Nullable Rejection rejection;

  private CommandParser(Message message, Instrument instrument) {
    this.message = message;
    this.instrument = instrument;
  }

  /** Returns the command, with the first violated rule as its rejection. */
  public static Command parse(
      Message message, Instrument instrument, boolean isPossibleResend, boolean isStale)
      throws FieldNotFound, UnsupportedMessageType, IncorrectTagValue {
    if (message instanceof ReceivedMessage received) {
      received.checkNoFieldIsLost();
    }
    Kind kind =
        switch (message.getHeader().getString(MsgType.FIELD)) {
          case MsgType.ORDER_SINGLE -> Kind.NEW;
          case MsgType.ORDER_CANCEL_REQUEST -> Kind.CANCEL;
          case MsgType.ORDER_CANCEL_REPLACE_REQUEST -> Kind.REPLACE;
          case MsgType.ORDER_MASS_CANCEL_REQUEST -> Kind.MASS_CANCEL;
          case MsgType.ORDER_STATUS_REQUEST -> Kind.STATUS;
          default -> throw new UnsupportedMessageType();
        };
    for (int tag : ECHOED_TAGS) {
      if (message.getOptionalString(tag).orElse("").length() > MAX_ECHOED_LENGTH) {
        throw new IncorrectTagValue(tag);
      }
    }
    return new CommandParser(message, instrument).parseCommand(kind, isPossibleResend, isStale);
  }

  /** Returns why the gateway cannot answer the OrderMassStatusRequest {@code message}, or null. */
  static @Nullable String findMassStatusRejection(Message message, Instrument instrument)
      throws FieldNotFound {
    var parser = new CommandParser(message, instrument);
    int type = message.getInt(MassStatusReqType.FIELD);
    if (type != 1 && type != 7) {
      parser.rejectAsUnsupported("MassStatusReqType(585) must be 1 or 7");
    }
    parser.checkInstrumentName(Symbol.FIELD, "Symbol");
    parser.checkInstrumentName(SecurityID.FIELD, "SecurityID");
    parser.checkSelection("MassStatusReqType(585)", type == 1);
    parser.rejectTags(List.of(NoPartyIDs.FIELD));
    return parser.rejection == null ? null : parser.rejection.text();
  }

  private Command parseCommand(Kind kind, boolean isPossibleResend, boolean isStale)
      throws FieldNotFound {
    boolean hasTerms = kind == Kind.NEW || kind == Kind.REPLACE;
    if (hasTerms && isStale) {
      reject(
          "stale: it was first sent more than " + Command.MAX_AGE.toSeconds() + " s ago",
          OrdRejReason.STALE_ORDER);
    }
    String clOrdId = message.getString(ClOrdID.FIELD);
    String account = getText(Account.FIELD, "");
    if (clOrdId.length() > MAX_ID_LENGTH || account.length() > MAX_ID_LENGTH) {
      rejectAsUnsupported("ClOrdID(11) and Account(1) have at most 64 characters");
    }
    checkInstrumentName(Symbol.FIELD, "Symbol");
    if (hasTerms || kind == Kind.MASS_CANCEL) {
      checkInstrumentName(SecurityID.FIELD, "SecurityID");
      rejectTags(CONTRACT_TAGS);
      if (getText(SymbolSfx.FIELD, "").equals("WI")) {
        rejectAsUnsupported("SymbolSfx(65)=WI names a security without regular settlement");
      }
    }
    char side = kind == Kind.MASS_CANCEL ? Side.BUY : message.getChar(Side.FIELD);
    if (side != Side.BUY && side != Side.SELL) {
      rejectAsUnsupported("Side(54) must be 1 or 2");
    }
    char massCancelType = getText(MassCancelRequestType.FIELD, "7").charAt(0);
    if (kind == Kind.MASS_CANCEL) {
      checkMassCancel(massCancelType);
    }
    RequestType type = hasTerms ? parseType(kind) : RequestType.LIMIT;
    int price =
        hasTerms && type != RequestType.MARKET
            ? parseUnitCount(Price.FIELD, "price: Price", instrument.tickSize(), OrdRejReason.OTHER)
            : 0;
    int quantity =
        hasTerms
            ? parseUnitCount(
                OrderQty.FIELD,
                "quantity: OrderQty",
                BigDecimal.ONE,
                OrdRejReason.INCORRECT_QUANTITY)
            : 0;
    String prevention = getText(Tags.SELF_TRADE_PREVENTION, "N");
    if (!List.of("Y", "N").contains(prevention)) {
      rejectAsUnsupported("SelfTradePrevention(" + Tags.SELF_TRADE_PREVENTION + ") must be Y or N");
    }
    return new Command(
        kind,
        clOrdId,
        getText(OrigClOrdID.FIELD, ""),
        account,
        getText(Symbol.FIELD, instrument.symbol()),
        side,
        type,
        getText(TimeInForce.FIELD, kind == Kind.NEW ? "0" : "\0").charAt(0),
        price,
        quantity,
        prevention.equals("Y"),
        massCancelType,
        message.getOptionalString(OrdStatusReqID.FIELD).orElse(null),
        isPossibleResend,
        rejection);
  }

  private void checkInstrumentName(int tag, String name) {
    if (!getText(tag, instrument.symbol()).equals(instrument.symbol())) {
      reject(
          "unknown_symbol: %s(%d) must be %s".formatted(name, tag, instrument.symbol()),
          OrdRejReason.UNKNOWN_SYMBOL);
    }
  }

  private void checkMassCancel(char type) {
    if (type != '1' && type != '7') {
      rejectAsUnsupported("MassCancelRequestType(530) must be 1 or 7");
    }
    checkSelection("MassCancelRequestType(530)", type == '1');
    rejectTags(List.of(Side.FIELD));
  }

  /** Checks the criteria that a mass cancel and a mass status have in common. */
  private void checkSelection(String typeName, boolean needsInstrument) {
    if (!message.isSetField(Symbol.FIELD) && !message.isSetField(SecurityID.FIELD)) {
      if (needsInstrument) {
        reject("unknown_symbol: " + typeName + "=1 needs Symbol(55)", OrdRejReason.UNKNOWN_SYMBOL);
      }
      rejectTags(INSTRUMENT_CLASS_TAGS);
      if (message.getGroupCount(NoSecurityAltID.FIELD) > 0
          || message.getGroupCount(NoUnderlyingSecurityAltID.FIELD) > 0) {
        rejectAsUnsupported(
            "SecurityAltID(455) or UnderlyingSecurityAltID(458) without Symbol(55)");
      }
    }
    rejectTags(UNSUPPORTED_SELECTION_TAGS);
  }

  private void checkInstructions() {
    rejectTags(UNSUPPORTED_ORDER_TAGS);
    FIXED_VALUES_BY_TAG.forEach(
        (tag, value) -> {
          if (!getText(tag, value).equals(value)) {
            rejectAsUnsupported("tag " + tag + " must be " + value);
          }
        });
    String currency = instrument.currency();
    if (!currency.isEmpty() && !getText(Currency.FIELD, currency).equals(currency)) {
      rejectAsUnsupported("Currency(15) must be " + currency);
    }
  }

  private RequestType parseType(Kind kind) throws FieldNotFound {
    checkInstructions();
    List<String> values =
        List.of(
            message.getString(OrdType.FIELD),
            getText(TimeInForce.FIELD, "0"),
            getText(ExecInst.FIELD, "none"));
    RequestType type =
        switch (String.join(" ", values)) {
          case "2 0 none", "2 1 none" -> RequestType.LIMIT;
          case "2 0 6", "2 1 6" -> RequestType.POST_ONLY;
          case "2 3 none" -> kind == Kind.NEW ? RequestType.IOC : null;
          case "2 4 none" -> kind == Kind.NEW ? RequestType.FOK : null;
          case "1 0 none", "1 1 none", "1 3 none" -> kind == Kind.NEW ? RequestType.MARKET : null;
          default -> null;
        };
    if (type == null) {
      rejectAsUnsupported(
          "OrdType(40)=%s with TimeInForce(59)=%s and ExecInst(18)=%.32s"
              .formatted(values.get(0), values.get(1), values.get(2)));
      return RequestType.LIMIT;
    }
    return type;
  }

  /** Returns the value of {@code tag} divided by {@code unit}. Nothing is rounded. */
  private int parseUnitCount(int tag, String name, BigDecimal unit, int orderReason) {
    String text = getText(tag, "");
    BigDecimal value = DECIMAL.matcher(text).matches() ? new BigDecimal(text) : BigDecimal.ZERO;
    int count = countUnits(value, unit);
    if (count != 0) {
      return count;
    }
    reject(
        "invalid_%s(%d) must be a positive multiple of %s, up to %s"
            .formatted(
                name, tag, unit.toPlainString(), unit.multiply(MAX_UNIT_COUNT).toPlainString()),
        orderReason);
    return 0;
  }

  /** Returns {@code value} divided by {@code unit}, or 0 if that is not a positive int. */
  static int countUnits(BigDecimal value, BigDecimal unit) {
    BigDecimal count = value.divideToIntegralValue(unit);
    return count.signum() > 0
            && count.compareTo(MAX_UNIT_COUNT) <= 0
            && count.multiply(unit).compareTo(value) == 0
        ? count.intValueExact()
        : 0;
  }

  private String getText(int tag, String defaultText) {
    return message.getOptionalString(tag).orElse(defaultText);
  }

  private void rejectTags(List<Integer> tags) {
    for (int tag : tags) {
      if (message.isSetField(tag)) {
        rejectAsUnsupported("tag " + tag);
      }
    }
  }

  private void rejectAsUnsupported(String details) {
    reject("unsupported: " + details, OrdRejReason.UNSUPPORTED_ORDER_CHARACTERISTIC);
  }

  private void reject(String text, int orderReason) {
    if (rejection == null) {
      rejection = Rejection.create(text, orderReason);
    }
  }
}
