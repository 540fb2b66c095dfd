package dev.novara.gateway;

import quickfix.DataDictionary;
import quickfix.FieldException;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.Group;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.StringField;
import quickfix.field.ApplVerID;
import quickfix.field.SessionRejectReason;
import quickfix.field.Signature;
import quickfix.field.SignatureLength;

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
