// A QuickFIX initiator for the system tests. Usage: quickfix_client SETTINGS_FILE PASSWORD
// Sends each input line, such as "35=H|11=A|55=X|54=1", as an application message, and prints one line per event.

#include <quickfix/Application.h>
#include <quickfix/MessageStore.h>
#include <quickfix/Session.h>
#include <quickfix/SocketInitiator.h>

#include <iostream>
#include <mutex>
#include <sstream>
#include <string>

namespace {

class PrintingApplication : public FIX::NullApplication {
 public:
  explicit PrintingApplication(std::string password) : password_(std::move(password)) {}

 private:
  void onLogon(const FIX::SessionID&) override { printLine("logon"); }

  void onLogout(const FIX::SessionID&) override { printLine("logout"); }

  void toAdmin(FIX::Message& message, const FIX::SessionID& sessionId) override {
    if (message.getHeader().getField(FIX::FIELD::MsgType) == FIX::MsgType_Logon) {
      message.setField(FIX::FIELD::Username, sessionId.getSenderCompID().getString());
      message.setField(FIX::FIELD::Password, password_);
    }
    printLine("session " + message.toString());
  }

  void fromAdmin(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    printLine("session " + message.toString());
  }

  void fromApp(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    printLine("application " + message.toString());
  }

  void printLine(const std::string& line) {
    std::lock_guard<std::mutex> lock(outputMutex_);
    std::cout << line << std::endl;
  }

  const std::string password_;
  std::mutex outputMutex_;
};

FIX::Message parseMessage(const std::string& line) {
  FIX::Message message;
  std::istringstream fields(line);
  for (std::string field; std::getline(fields, field, '|');) {
    const int tag = std::stoi(field);
    FIX::FieldMap& part = tag == FIX::FIELD::MsgType ? static_cast<FIX::FieldMap&>(message.getHeader()) : message;
    part.setField(tag, field.substr(field.find('=') + 1));
  }
  return message;
}

}  // namespace

int main(int argumentCount, char** arguments) {
  if (argumentCount != 3) {
    std::cerr << "usage: quickfix_client SETTINGS_FILE PASSWORD" << std::endl;
    return 2;
  }
  FIX::SessionSettings settings(arguments[1]);
  PrintingApplication application(arguments[2]);
  FIX::MemoryStoreFactory storeFactory;
  FIX::SocketInitiator initiator(application, storeFactory, settings);
  initiator.start();
  for (std::string line; std::getline(std::cin, line);) {
    FIX::Message message = parseMessage(line);
    FIX::Session::sendToTarget(message, *settings.getSessions().begin());
  }
  initiator.stop(true);
}
