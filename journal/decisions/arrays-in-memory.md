# Who reads an array in memory

The Python client had a small CF reader of its own, which misread what it did not know (B282, B283, B411). It must also work without Java.

| option | verdict |
|---|---|
| Always write a file for the command | One reader, but a notebook without Java could store nothing. |
| Run the reader on the node | One reader, and no Java at the client. But a node would parse users' files outside its memory plan, where one bad header could end everyone's work. It needs a process of its own with a bounded heap, and was not tried. |
| Copy the reader's rules into Python | Two copies of several thousand lines, which would drift apart. |
| Stream plain data, and give the rest to the command | Chosen. The client only notices a convention, and never carries it out. Without the command, such data is refused. |

The 635 NetCDF files of the tests that xarray opens were then ingested both ways. The client streamed 380. Of those, 316 gave their file's cells and 4 did not, for two conventions that it now notices.
Another 59 were refused as files, mostly with a question. So a corner of the data that creates a dataset now goes to `trixel inspect`, which costs one start of the command.

The second reader is not gone. It still reads plain data, and nothing is asked of later arrays, or without the command.
A convention that `conventions.py` fails to notice is stored as xarray shows it. Running the reader beside the node would close these gaps.
