# Filters across a proxy's restart

ethers installs a filter once, and `eth_getFilterChanges` carries only its id. So the server alone must know what the client has received.

| Option | Result |
| --- | --- |
| Refuse filters, as 0.4.0 did | Bug 165: ethers' fallback repeats events |
| An id that encodes the filter | Argued: resuming at its first height repeats events, and at the latest one loses some |
| Store the height before the response, or after it | Argued: a crash between the two loses events silently, or repeats them. Without an acknowledgement, no order avoids both |
| Store it as pending before, and as delivered after. A pending record gives one error with its blocks | 25 alternating SIGTERMs and SIGKILLs, 383 events: none repeated, 2 missing, both named by the error |
| **The same, and a stop signal waits for pending deliveries** | Chosen. 25 SIGTERMs, 403 events: all once, no error. 25 SIGKILLs, 408 events: all once, 3 errors for logs that had arrived |

Each row with numbers is one run per signal, with an event every 150 ms. ethers only logs the error, so a crash at that moment can still cost a listener events.
A response that the kernel has accepted counts as delivered, as on a node.

Each poll reads the record, so proxies that share the directory can take turns. Two polls of one filter at once, on two proxies, are not serialized.
An unwritable directory gives a warning and filters in memory: a failed `eth_newFilter` would end an ethers listener at once, and 0.4.0 needed no directory.
