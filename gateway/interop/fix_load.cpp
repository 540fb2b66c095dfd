// Offers random orders, replacements and cancels on many sessions of the C++ QuickFIX engine, with
// dictionary validation. It writes each fill as firm,step,order_id,price,quantity. It exits with 1
// if it rejected a message, or if a request had no answer or two.
#include <quickfix/Application.h>
#include <quickfix/MessageStore.h>
#include <quickfix/Session.h>
#include <quickfix/ThreadedSSLSocketInitiator.h>
#include <quickfix/fix44/NewOrderSingle.h>
#include <quickfix/fix44/OrderCancelReplaceRequest.h>
#include <quickfix/fix44/OrderCancelRequest.h>
#include <quickfix/fix44/OrderMassCancelRequest.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <fstream>
#include <mutex>
#include <random>
#include <thread>

using Clock = std::chrono::steady_clock;
using std::string;

struct Firm {
  FIX::SessionID session_id;
  string password;
  std::atomic<bool> has_logged_on{false};
  std::mutex mutex;
  std::map<string, Clock::time_point> due_times_by_id;
  std::map<string, std::pair<string, char>> open_orders;  // OrderID to ClOrdID and Side
  std::vector<double> latencies_us;
  std::vector<string> fills;
};

class LoadApplication : public FIX::NullApplication {
 public:
  explicit LoadApplication(int firm_count) : firms(firm_count) {}

  std::vector<Firm> firms;
  std::atomic<long> logon_count{0}, unanswered_count{0}, busy_count{0};
  std::atomic<long> error_count{0};

  void send_request(Firm& firm, FIX::Message& request, Clock::time_point due_time) {
    string id = std::to_string(getpid()) + "-" + std::to_string(next_id_++);
    request.setField(FIX::ClOrdID(id));
    request.setField(FIX::Symbol("NOVARA"));
    request.setField(FIX::TransactTime());
    unanswered_count++;
    {
      std::lock_guard<std::mutex> lock(firm.mutex);
      firm.due_times_by_id[id] = due_time;
    }
    FIX::Session::sendToTarget(request, firm.session_id);
  }

 private:
  long next_id_ = 0;

  static int get_firm_number(const FIX::SessionID& id) {
    return std::stoi(id.getSenderCompID().getValue().substr(4));
  }

  void report_error(const char* cause, const FIX::Message& message) {
    if (error_count++ < 10) std::cerr << cause << ": " << message.toString() << "\n";
  }

  void onLogon(const FIX::SessionID& id) override {
    firms[get_firm_number(id)].has_logged_on = true;
    logon_count++;
  }

  void toAdmin(FIX::Message& message, const FIX::SessionID& id) override {
    const string& type = message.getHeader().getField(FIX::FIELD::MsgType);
    if (type == FIX::MsgType_Logon) {
      Firm& firm = firms[get_firm_number(id)];
      message.setField(FIX::Password(firm.password));
      // An earlier run may have used the session. A reconnect continues its sequence numbers.
      message.setField(FIX::ResetSeqNumFlag(!firm.has_logged_on));
    } else if (type == FIX::MsgType_Reject) {
      report_error("validation failed", message);
    }
  }

  void fromApp(const FIX::Message& message, const FIX::SessionID& id) throw() override {
    auto get_value = [&](int tag) { return message.isSetField(tag) ? message.getField(tag) : ""; };
    // The reset at the first Logon repeats the reports that an earlier run has not confirmed.
    if (message.getHeader().isSetField(FIX::FIELD::PossResend) &&
        get_value(FIX::FIELD::ClOrdID).rfind(std::to_string(getpid()) + "-", 0) != 0) {
      return;
    }
    Firm& firm = firms[get_firm_number(id)];
    std::lock_guard<std::mutex> lock(firm.mutex);
    string exec_type = get_value(FIX::FIELD::ExecType);
    auto request = firm.due_times_by_id.find(get_value(FIX::FIELD::ClOrdID));
    if (request != firm.due_times_by_id.end()) {
      if (exec_type == "0") {
        std::chrono::duration<double, std::micro> latency = Clock::now() - request->second;
        firm.latencies_us.push_back(latency.count());
      }
      busy_count += get_value(FIX::FIELD::Text).rfind("busy", 0) == 0;
      firm.due_times_by_id.erase(request);
      unanswered_count--;
    } else if (exec_type != "F" && exec_type != "4" && exec_type != "D") {
      report_error("no request awaits this answer", message);
    }
    if (exec_type == "F") {
      string exec_id = get_value(FIX::FIELD::ExecID);
      firm.fills.push_back(std::to_string(get_firm_number(id)) + "," +
                           exec_id.substr(0, exec_id.find('-')) + "," +
                           get_value(FIX::FIELD::SecondaryOrderID) + "," +
                           get_value(FIX::FIELD::LastPx) + "," + get_value(FIX::FIELD::LastQty));
    }
    if (get_value(FIX::FIELD::LeavesQty) == "0") {
      firm.open_orders.erase(get_value(FIX::FIELD::OrderID));
    } else if (!exec_type.empty()) {
      firm.open_orders[get_value(FIX::FIELD::OrderID)] = {get_value(FIX::FIELD::ClOrdID),
                                                          get_value(FIX::FIELD::Side)[0]};
    }
  }
};

// Returns a new order (60%), a replacement (20%) or a cancel (20%).
FIX::Message create_request(Firm& firm, std::mt19937& random) {
  std::lock_guard<std::mutex> lock(firm.mutex);
  int kind = firm.open_orders.empty() ? 0 : random() % 5;
  char side = random() % 2 ? FIX::Side_BUY : FIX::Side_SELL;
  FIX::Message request = FIX44::NewOrderSingle();
  if (kind >= 3) {
    request = kind == 3 ? FIX::Message(FIX44::OrderCancelReplaceRequest())
                        : FIX::Message(FIX44::OrderCancelRequest());
    request.setField(FIX::OrigClOrdID(firm.open_orders.begin()->second.first));
    side = firm.open_orders.begin()->second.second;
  }
  request.setField(FIX::Side(side));
  if (kind != 4) {
    request.setField(FIX::OrdType(FIX::OrdType_LIMIT));
    request.setField(FIX::Price(1000 + random() % 5));
    request.setField(FIX::OrderQty(1 + random() % 20));
  }
  return request;
}

template <typename Condition>
void wait_until(const char* description, Condition condition) {
  for (auto deadline = Clock::now() + std::chrono::minutes(2); !condition(); usleep(10000)) {
    if (Clock::now() > deadline) {
      std::cerr << "timeout while waiting until " << description << "\n";
      _exit(1);
    }
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 9) {
    std::cerr << "usage: fix_load HOST PORT GATEWAY_DIRECTORY FIX44.xml FIRMS RATE SECONDS FILLS.csv\n";
    return 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  string directory = arguments[3];
  int firm_count = std::stoi(arguments[5]);
  long rate = std::stol(arguments[6]), request_count = rate * std::stol(arguments[7]);
  FIX::Dictionary defaults;
  for (const auto& entry : std::map<string, string>{
           {"ConnectionType", "initiator"}, {"SocketConnectHost", arguments[1]},
           {"SocketConnectPort", arguments[2]}, {"SocketNodelay", "Y"}, {"HeartBtInt", "30"},
           {"ReconnectInterval", "1"}, {"StartTime", "00:00:00"}, {"EndTime", "00:00:00"},
           {"UseDataDictionary", "Y"}, {"DataDictionary", arguments[4]},
           {"SSLProtocol", "all"}, {"CertificationAuthoritiesFile", directory + "/tls.crt"},
           {"CertificateVerifyLevel", "1"}}) {
    defaults.setString(entry.first, entry.second);
  }
  FIX::SessionSettings settings;
  settings.set(defaults);
  LoadApplication application(firm_count);
  for (int number = 0; number < firm_count; number++) {
    Firm& firm = application.firms[number];
    firm.session_id = FIX::SessionID("FIX.4.4", "FIRM" + std::to_string(number), "NOVARA");
    std::ifstream(directory + "/passwords/firm" + std::to_string(number) + ".password") >>
        firm.password;
    settings.set(firm.session_id, FIX::Dictionary());
  }
  FIX::MemoryStoreFactory stores;
  FIX::ThreadedSSLSocketInitiator initiator(application, stores, settings);
  initiator.start();
  wait_until("all sessions have logged on", [&] { return application.logon_count >= firm_count; });
  std::cerr << "logged on\n";

  // The load is open loop. Firm f gets a share that is proportional to 1 / (f + 10).
  std::mt19937 random(1);
  std::discrete_distribution<int> firm_distribution(
      firm_count, 0, firm_count, [](double number) { return 1 / (number + 9.5); });
  auto start_time = Clock::now();
  for (long index = 0; index < request_count; index++) {
    auto due_time = start_time + std::chrono::nanoseconds(index * 1000000000 / rate);
    std::this_thread::sleep_until(due_time);
    Firm& firm = application.firms[firm_distribution(random)];
    FIX::Message request = create_request(firm, random);
    application.send_request(firm, request, due_time);
  }
  auto is_answered = [&] { return application.unanswered_count == 0; };
  wait_until("all requests are answered", is_answered);
  std::chrono::duration<double> duration = Clock::now() - start_time;
  // The answer to a mass cancel follows every earlier fill of its firm.
  for (Firm& firm : application.firms) {
    FIX44::OrderMassCancelRequest request;
    request.setField(FIX::MassCancelRequestType('7'));
    application.send_request(firm, request, Clock::now());
  }
  wait_until("all mass cancels are answered", is_answered);

  std::vector<double> latencies;
  std::ofstream fill_file(arguments[8]);
  for (Firm& firm : application.firms) {
    std::lock_guard<std::mutex> lock(firm.mutex);
    latencies.insert(latencies.end(), firm.latencies_us.begin(), firm.latencies_us.end());
    for (const string& fill : firm.fills) fill_file << fill << "\n";
  }
  std::sort(latencies.begin(), latencies.end());
  fill_file.close();
  fprintf(stderr,
          "%ld requests, %.0f/s, %ld busy, %ld logons, %ld errors; "
          "new order to final report: p50 %.0f us, p99 %.0f us, max %.0f us\n",
          request_count, request_count / duration.count(), application.busy_count.load(),
          application.logon_count.load(), application.error_count.load(),
          latencies.at(latencies.size() / 2), latencies.at(latencies.size() * 99 / 100),
          latencies.back());
  _exit(application.error_count != 0);
}
