# A penalty blocked a network firm's cancel, and slowed the other firms of its shard

- **Found by:** An independent model tester.
- **Symptom:** During a penalty, a cancel behind ten orders was BUSY in ten of ten batches. While the penalized firm had 1,000 orders waiting, another firm's 1,000 orders took 60-160 ms instead of 10-35 ms.
- **Cause:** The ingress took each BUSY for an overload. It shrank the shared batch to four requests, and repeated the first four orders until the cancel's slack had ended too.
- **Fix:** The ingress reads the firm's penalty from the round. During it, the firm's orders wait in their queue and enter no lane. Those before a cancel get BUSY at once.
- **Rejected fix:** To answer every BUSY order before a cancel without repeating it. The batch grows until a round sheds a request, so ordinary flows with cancels would get more BUSY.
- **Cost:** The ingress reads one shared word for each turn of a firm. The round writes it only after a long order.
- **Test:** `PenaltySchedulingTest`.
