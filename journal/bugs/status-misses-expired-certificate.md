# Nothing reports an expired gateway certificate

- **Found by:** an independent model tester.
- **Symptom:** No firm can connect, and the log, `status` and the alerts are silent.
- **Cause:** The gateway never reads the certificate's validity period.
- **Fix:** The gateway warns at its start, exports the end of the period, and [reports](../status.md#faults-that-only-a-gateway-can-see) the expiry. One alert warns 14 days before.
- **Test:** `ExpiredCertificateTest.expiredCertificateIsReported` was an expected failure. `GatewayHealthTest` has the expiry in a running gateway.
