# Not a bug: a running session's Logout cancels the orders of a program on another host

- **Found by:** an independent model tester of the FIX gateway's fixes.
- **Symptom:** A session with 7001=Y stayed logged on while a lane client on another host registered its firm. The lead returned, the session logged out, and that client's order was canceled.
- **Why it stays:** The session still asks for cancel on disconnect, so its registration is renewed when its host leads, and it can send orders again. The end of a registered session
  cancels all orders of the firm. Omitting that cancel because the session was idle would leave its own earlier orders in the book.
- **Change:** The manual exempted any takeover. It now says that a session which is still logged on registers again.
