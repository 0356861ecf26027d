# T1024: the lab crashed a resume that it dealt to a returning host

**How it showed.** The report counted a crash, and the load generator said "cannot enter /proc/PID/fd/N". No node or client was at fault.

**Cause.** The lab prepares a step's commands up to 0.3 s ahead, and waited for a host's restart only afterwards. So the command named the descriptor of the
namespace that the reboot was closing. Had another returning host got that number, the resume would have run there unnoticed (reasoned).

**Fix.** A step that moves a session to a host which is restarting prepares its commands only after that restart.

**Test.** `test_sessions_resume_on_hosts_whose_power_has_just_returned`.
