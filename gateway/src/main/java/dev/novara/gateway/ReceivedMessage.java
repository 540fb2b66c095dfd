package dev.novara.gateway;

import quickfix.DataDictionary;
import quickfix.FieldConvertError;
import quickfix.FieldException;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.Group;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.StringField;
import quickfix.field.ApplVerID;
import quickfix.field.OrigSendingTime;
import quickfix.field.SendingTime;
import quickfix.field.SessionRejectReason;
import quickfix.field.Signature;
import quickfix.field.SignatureLength;
import quickfix.field.converter.UtcTimestampConverter;

/** A firm's message, with the checks that the parser of QuickFIX/J lacks. */
final class ReceivedMessage extends Message {
  private static final long serialVersionUID = 1;

  /** A header tag that the text has with two different values, or 0. */
  private final int conflictingTag;

  /** The parser keeps only the last value of a repeated header tag. */
  private static final class RecordingHeader extends Header {
    private static final long serialVersionUID = 1;

    private int overwrittenTag;

    @Override
    public void setField(StringField field) {
      if (!getOptionalString(field.getTag()).orElse(field.getValue()).equals(field.getValue())) {
        overwrittenTag = field.getTag();
      }
      super.setField(field);
    }
  }

  ReceivedMessage(String text, DataDictionary dictionary) throws InvalidMessage {
    super(text, dictionary, true);
    conflictingTag = ((RecordingHeader) header).overwrittenTag;
    if (header.isSetField(ApplVerID.FIELD)) {
      // QuickFIX/J would load the dictionary of that version before it rejects the tag.
      header.setString(ApplVerID.FIELD, ApplVerID.FIX44);
    }
    normalizeTimestamp(SendingTime.FIELD);
    normalizeTimestamp(OrigSendingTime.FIELD);
  }

  /** Throws a {@link FieldException}, for a session-level Reject, if the parser dropped a field. */
  void checkNoFieldIsLost() throws FieldNotFound {
    if (conflictingTag != 0) {
      throw new FieldException(SessionRejectReason.TAG_APPEARS_MORE_THAN_ONCE, conflictingTag);
    }
    checkDataLengths(header);
    checkDataLengths(this);
    checkDataLengths(trailer);
  }

  @Override
  protected Header newHeader() {
    return new RecordingHeader();
  }

  /**
   * QuickFIX/J disconnects if a header's timestamp has a valid syntax but a value out of range, or
   * a leap second, which FIX permits. The first becomes a syntax error, which gets a Reject.
   */
  private void normalizeTimestamp(int tag) {
    String value = header.getOptionalString(tag).orElse("").replace("-23:59:60", "-23:59:59");
    if (value.isEmpty()) {
      return;
    }
    try {
      UtcTimestampConverter.convertToLocalDateTime(value);
      header.setString(tag, value);
    } catch (FieldConvertError _) {
      header.setString(tag, "invalid");
    }
  }

  /** The parser extends a data field whose length is too high over the fields that follow it. */
  private static void checkDataLengths(FieldMap fields) throws FieldNotFound {
    for (var iterator = fields.iterator(); iterator.hasNext(); ) {
      if (iterator.next() instanceof StringField field && field.getValue().contains("\u0001")) {
        int lengthTag =
            field.getTag() == Signature.FIELD ? SignatureLength.FIELD : field.getTag() - 1;
        if (fields.getInt(lengthTag) != field.getValue().length()) {
          throw new FieldException(SessionRejectReason.VALUE_IS_INCORRECT, lengthTag);
        }
      }
    }
    for (var countTags = fields.groupKeyIterator(); countTags.hasNext(); ) {
      for (Group group : fields.getGroups(countTags.next())) {
        checkDataLengths(group);
      }
    }
  }
}
